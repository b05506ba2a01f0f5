# A move of a range that no store could read kept ending its stores

**Found** while fixing [the cure of three damaged stores](balance-undid-the-cure-of-three-damaged-stores.md).

**Symptom.** The move left a learner. Each leader in turn ended as it read the snapshot, and took its other ranges with it.

**Cause.** Every failed read was fatal.

**Fix.** In an engine that is already marked as damaged, the read of a snapshot may fail. Every other read is as fatal as before, and so is the first damage that a store meets.
The leader's end had let another store try its copy, so it now hands the range on, once for each learner.

**Cost.** A range that nobody can read is read up to its damage every ten seconds, until control has removed the learner.

**Tests.** `TestAMoveOfARangeThatNoStoreCanReadDoesNotKeepEndingThem` and `TestARangeIsCopiedFromTheOneDamagedStoreThatCanReadIt`.
