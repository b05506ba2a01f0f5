# A follower of an idle range never learnt the commit index

**Symptom.** Seed 278 of the simulation, as it was then, ended with replicas that differed: one had all the
entries, but had not applied the last.

**Cause.** Commits were announced by empty appends. Raft ignores the commit index of an append that lies below the
follower's own, and in ordinary Raft the next heartbeat makes up for it. An idle range has none.

**Fix.** Commits are announced by a notice, which Raft takes as a heartbeat. The leader remembers what it told each
follower, and forgets that whenever frames to it were lost.

**Test.** `TestAFollowerOfAnIdleRangeLearnsItsCommitIndexAgainAfterARestart` in `internal/store/replica`.
