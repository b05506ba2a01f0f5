# A reader handed out changes of a restored cluster before it failed

**Found by.** A tester of the fixes.

**Symptom.** A ledger stored its position with each transaction, and a restore lost the last of them. At its next start it was given a transaction of the restored cluster, and committed that on top of the lost one.

**Cause.** A node checks only the checkpoint of a position. The reader compared what it had handed out since then with what came again, but only at the next checkpoint.

**Fix.** In commit order, the Go and Python readers compare them at the first new change. In key order a change may still come until a checkpoint covers it, so that cannot be done.

**Cost.** None.

**Tests.** `TestInCommitOrderNoChangeOfAnotherHistoryFollowsOneThatWasLost`, and the Python package's test of the same name.
