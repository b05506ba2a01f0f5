# A store that the oracle did not hear kept its leaders

**Found by** a tester of the core.

**Symptom.** One machine ran the oracle and a shard's only capture node, and its link to one store broke. Commits went on, and the checkpoint stood until the link was mended. With only the oracle's link broken, the ranges that the store led were not repaired.

**Cause.** Only the oracle gave orders, and the store was down as far as it could tell. The store had its timestamps by way of the other control nodes, so it saw no reason to leave.

**Fix.** A store reports that the oracle has been silent for four seconds. If most stores still hear the oracle, this one is slow. The other control nodes order a slow store that has lost the oracle to hand over its leaders.

**Cost.** A store's report has a new field. These orders are outside the budget for moves of leaders, but at most a third of the stores are ever slow.

**Tests.** `TestAStoreThatNeitherTheOracleNorCaptureHearsGivesUpItsLeaders` and `TestAStoreWithoutTheOracleIsSlowOnlyIfMostHaveIt`.
