# A deposed leader vouched for a floor that nobody else had to honour

**Symptom.** A store said that a transaction could commit only above a timestamp, when it had committed below. Had a secondary's store
believed it, a watermark would have passed that change. The simulation's audit of answers objected in seed 4009883 of `f5a6dad`.

**Cause.** A leader raises a primary only to a fence that a quorum has confirmed, because its successors are sure to know that one. But when it
begins to serve, or applies a merge, it *inherits*: it lifts every primary to its latest fence, confirmed or not. That is right for refusing
commits. It then gave the same number as its answer. A leader whose inbound frames are slow does both long after it has been deposed.

**Fix.** A leader refuses commits below the whole floor, and vouches for it only as far as a confirmed fence.

A refusal must hold for successors too, or a late copy of the refused request could commit. It waits for a round of probes, which passes the
fence on. A request that waited through an election could have counted a round from before the inheritance, so it now takes a new one. That
we found by reading.

**Test.** `TestALeaderThatBeginsToServeOnceDeposedSaysNothingThatItsSuccessorCouldContradict`, `TestARefusalIsNotGivenOnARoundOlderThanTheLeadership`, and a plot of the simulation.

Another fix that long had no test, [an overflow near the largest timestamp](a-timestamp-from-old-disks-condemned-the-latest.md), was the oracle's, and now has one too.
