# Balance undid the cure of three damaged stores

**Found by** a tester of the operator's tools.

**Symptom.** Three stores were damaged. As the runbook says, a fourth was added and given a replica of each range. Balance moved some of those back, so no damaged store ever retired.

**Cause.** Placement kept leaders off damaged stores, but not replicas.

**Fix.** Neither balance nor tidying that can wait moves a replica to a damaged store. Repair still may, since a third copy is better than none. Nor does balance move a range whose leader is damaged, since that may end at the snapshot.

An operator's move of a range that no store can read [had a fix of its own](a-move-ended-three-damaged-stores.md).

**Cost.** None.

**Tests.** `TestBalanceMovesNoRangeToADamagedStore` and `TestBalanceAsksNoDamagedLeaderForASnapshot`.
