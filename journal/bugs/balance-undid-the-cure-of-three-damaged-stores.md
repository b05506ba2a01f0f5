# Balance undid the cure of three damaged stores

**Found by** a tester of the operator's tools.

**Symptom.** Three stores were damaged. As the runbook says, a fourth was added and given a replica of each range. Balance moved some of those back, so no damaged store ever retired.

**Cause.** Placement kept leaders off damaged stores, but not replicas.

**Fix.** Neither balance nor tidying that can wait moves a replica to a damaged store. Repair still may, since a third copy is better than none. Nor does balance move a range whose leader is damaged, since that may end at the snapshot.

**Still open.** If no store can read a range, an operator's move of it leaves a learner. Each leader then ends at its snapshot, before control has tidied the learner away. Stopping the learner's store ends that, and the other ranges then serve again.
A fix needs a read of a snapshot that can fail without ending the store, which the engine does not have. `TestAMoveOfARangeThatNoStoreCanReadDoesNotKeepEndingThem` is marked as expected to fail.

**Cost.** None.

**Tests.** `TestBalanceMovesNoRangeToADamagedStore` and `TestBalanceAsksNoDamagedLeaderForASnapshot`.
