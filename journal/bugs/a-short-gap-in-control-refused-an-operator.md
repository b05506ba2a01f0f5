# A short gap in control refused an operator's request

**Found by** two tests that failed rarely, on a crowded machine.

**How it showed.** `upgrade finalize` said that a control node was down, though it had only stalled. A split, merge, move or transfer got 503 if there was no oracle for three seconds.

**Cause.** The first called the roll once, which allows a node half a second. The others asked once for a timestamp.

**Fix.** The roll is called again for ten seconds, and those requests wait 20 for an oracle. Nothing has been done by then, so nothing is repeated.

**Cost.** If a control node is really down, or the quorum is lost, the refusal comes that much later.

**Test.** `TestAnOperatorsRequestsWaitOutAStallOfControl`.
