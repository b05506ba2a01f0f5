# A Go reader's position at a snapshot's first rows survived a restore

**Found by.** A tester of the fixes.

**Symptom.** A program looped over `Changes`, and stored its position with the first row. The stores were then restored to just before that row's commit. The program went on without an error, and kept a row that the cluster lacked.

**Cause.** If the stores take over 200 ms to count, the history of a feed's start has no evidence, and only the one that comes with the rows has. `Changes` and `Transactions` took that one after they had handed out the batch's rows.

**Fix.** Every loop takes it as the batch arrives.

**Cost.** None.

**Tests.** `TestAPositionAtTheFirstRowVouchesForIt`.
