# A node that had failed waited for its log for ever

**Found by** a tester of the fixes.

**Symptom.** Nobody read a control node's stderr, and its peer port was taken for a moment as it started. It served nothing and never ended, so no supervisor would have started it again.

**Cause.** The error with which a node ends did not go through [the queue of its log](a-log-that-nobody-read-stopped-the-oracle.md).

**Fix.** That line waits ten seconds at most.

**Cost.** If the log is blocked for longer, only the exit code tells of the failure. A panic is written by Go's runtime, which still waits.

**Tests.** `TestANodeThatFailsEndsThoughNobodyReadsItsLog`.
