# Java's writer asked only the oracle

**Symptom.** With its link to the oracle cut, `Transaction.java` made no commit in 45 s, in 3 runs of 3. With the oracle cut off from a rack, it failed on two to four of nine ranges. Go and Python went on.

**Cause.** It took timestamps and routes from TiKV's client. That spends its whole back-off on the oracle's health check, and so never forwards. An oracle that does not hear a leader guesses a follower, and the example ignored that follower's word on who leads.

**Fix.** The example keeps its own routes, and asks the control nodes in turn. It stays with the one that answers, and looks for the oracle in the background every five seconds. It follows `not_leader`, and after three tries asks another control node where the key is.
Having control name itself as the leader to Java was rejected: every Java writer would then pay an extra hop, and share one allowance in an overload.

**Cost.** About 150 more lines to copy. A writer that loses the oracle waits three seconds once.

**Test.** `TestOurJavaWriterGetsRoundABrokenLink`.
