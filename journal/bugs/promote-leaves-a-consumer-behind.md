# `promote` left a consumer behind

A tester of the standby found it. After `demote --force`, `demote` and `promote`, a named consumer got `resume_too_old`.

**Cause.** Only the start of a demotion compared the consumers with a standby's history.

**Fix.** `promote` compares the demotion's consumers with its own horizon, and refuses. See [what a new cluster knows](../what-a-new-cluster-knows.md).

**Test.** `TestAPromotionWithNoLossIsRefusedIfAnythingStaysBehind`.
