# A step with a bad id broke a range for good

**Symptom.** Under a fuzz test, a split into a range id that was 0 or in use left keys with no leader, and a learner on store 2^32 + 1 made
the leader panic. Control sends neither, unless it has a bug or a majority of its disks were set back.

**Cause.** The leader checked a step's keys and epoch, but not its ids, before it went into the log. A replica's id keeps 32 bits for
the store, so that learner's id could be the leader's own.

**Fix.** Both are refused as invalid. A range id that is in use only on other stores cannot be told there, so [control passes over such ids](old-disks-of-control-reused-a-range-id.md).

**Test.** `FuzzAStepIsRefusedOrLeavesEveryKeyServed`, whose seeds have them.
