# A restart of control could move most of a large cluster's replicas

**Symptom.** In simulation, with 48 stores and 6,000 ranges, a planner that started before the stores had reported
made 7,853 needless moves. Found by reading, then reproduced.

**Cause.** The plan of copysets is derived from those in use, and was made once, from a directory that was still
empty. Every range that was reported later was off the plan.

**Fix.** A plan made while the directory has holes is made again until it has none, and so is the plan of a node
that becomes the oracle again.

**Test.** `TestAPlannerThatStartsBeforeTheReportsArriveKeepsTheCopysetsInUse`.
