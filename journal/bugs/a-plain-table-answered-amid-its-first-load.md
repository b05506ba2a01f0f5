# A plain table answered amid its first load

**Found by** a review of the promises.

**Symptom.** While PostgreSQL's table was being loaded, or one of its partitions had not begun, a count gave some of the rows and no error.

**Cause.** Only the functions for bills and states looked at the progress.

**Fix.** At first a guard failed each query as it was planned, which `COPY TABLE TO` passed by. Now the table has another name until it is whole. [The design](../a-table-amid-its-first-load.md) has the other options, and the cost.

**Tests.** `TestAPlainTableGivesNoAnswerDuringItsFirstLoad` and `TestTheUsersOwnTableAndItsBackupGiveNoAnswerWhileTheLoadIsStopped`.
