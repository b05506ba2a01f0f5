# A plain table answered amid its first load

**Found by** a review of the promises.

**Symptom.** While PostgreSQL's table was being loaded, or one of its partitions had not begun, a count gave some of the rows and no error.

**Cause.** Only the functions for bills and states looked at the progress.

**Fix.** Each query of the table now does, as it is planned. [The design](../a-table-amid-its-first-load.md) has the other options, and the cost.

**Still open.** `COPY TABLE TO` passes the guard by, as `TestCopyGivesNoRowsDuringAFirstLoad` shows.

**Tests.** `TestAPlainTableGivesNoAnswerDuringItsFirstLoad` and `TestTheUsersOwnTableAndItsBackupGiveNoAnswerWhileTheLoadIsStopped`.
