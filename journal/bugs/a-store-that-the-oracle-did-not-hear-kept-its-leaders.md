# A store that the oracle did not hear kept its leaders

**Found by** a tester of the core, in two ways.

**Symptom.** One machine runs the oracle and the capture node, and its link to one store's machine breaks. Every range has a quorum, and commits go on. The checkpoint stands until the link is mended.
With only the link to the oracle broken, and another store restarted, TiKV's Go client could not write to that store's ranges.

**Cause.** Only the oracle ordered a store to hand over its leaders, and it took this one to be down. TiKV's client asks only the oracle where keys are.

**Fix.** The oracle tells its peers which stores have been down for two seconds. A peer that has heard one of them for as long orders it to hand over its leaders.

**Cost.** These orders are outside the budget for moving leaders. None is given if the oracle misses over a third of the stores. Such a store's replicas are all replaced after `--repair-after`, where those that it led used to stay.

**Tests.** `TestAStoreThatNeitherCaptureNorTheOracleHearsGivesUpItsLeaders` in `internal/lab/conformance`.
