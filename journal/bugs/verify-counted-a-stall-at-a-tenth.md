# `verify` counted a stall at a tenth

**Symptom.** A cluster that stood still for up to 20 s could pass `no-writer-holds`, which allows two.

**Cause.** So that a busy machine does not fail a run, each commit of the control client counted for at most 100 ms. That included
those that it gave up after a second, so a stall that blocked the control client slowed the clock that was to measure it.

**Fix.** From the first commit that fails to the end of the first that succeeds, time counts in full. The client also measures by how much its
10 ms naps overrun, which the cluster cannot cause by stalling, and that much is taken off. Slow commits that succeed counted as before, [which was wrong too](verify-understated-a-hold.md).

**Test.** `TestEveryCheckerRejectsBadHistories`, "a stall blocks the control client for 3 s", and `TestChecksOfTimeAllowFor`.
On real processes, stores that were frozen for 3 s in the siege failed the check with 3.49 s, where the wall clock had 3.62. One run each on two cores
that were shared with 0, 2 and 4 busy loops passed, with at most 0.95 s.
