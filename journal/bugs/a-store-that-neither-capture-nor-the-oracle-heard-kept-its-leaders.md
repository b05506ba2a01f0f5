# A store that neither capture nor the oracle heard kept its leaders

**Found by** a tester of the core.

**Symptom.** One machine runs the oracle and the capture node, and its link to one store's machine breaks. Every range has a quorum, and commits go on. The checkpoint stands until the link is mended.

**Cause.** The other control nodes saw that capture did not hear the store, but only the oracle ordered a store to hand over its leaders. It took this one to be down.

**Fix.** Any control node gives that order, once the store has been slow in this way for a second and some other control node does not hear it.

**Cost.** These orders are outside the oracle's budget for moving leaders. They still go to at most a third of the stores.

**Tests.** `TestAStoreThatNeitherCaptureNorTheOracleHearsGivesUpItsLeaders` in `internal/lab/conformance`.
