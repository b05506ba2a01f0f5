# The mark on an overload would have hidden a wrong history

**Symptom.** None was seen. Most rows of `internal/lab/surge` were marked as expected to fail, since they may be late, and on fewer than seven cores all were. A lost commit or a crashed node would have passed too.

**Cause.** `knownbug.Expected` excuses any failure of its test.

**Fix.** `surge` exits with 3 if it was only late. The rows always run unmarked, and `knownbug.Excuse` forgives only that, or too few commits. A wrong history, a crash, or a run with no verdict fails the suite.

**Cost.** None. Only tests have changed.

**Test.** `TestAKnownIssueExcusesOnlyTimeAndProgress`.
