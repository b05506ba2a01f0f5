# `sink verify` called sound ledgers altered

**Found by** an outside test of the ledger.

**How it showed.** After the documented restore the bills were the same, but the command failed if a letter had been cured, or a table or a column added, since the backup. It also failed for a database whose name another had had since.

**Cause.** A receipt covered things that a sound restore changes, and the cluster kept receipts by the sink's name.

**Fix.** [A receipt has only what no sound step changes](../receipts-for-closed-periods.md#what-a-receipt-covers), and belongs to one ledger.

**Tests.** `TestAPeriodIsVerifiedThoughAnotherDatabaseHasHadTheSinksName`, `TestPeriodsWhoseReceiptsAreFoldedAnswerOnlyOnceTheirBlockAgrees` and `TestAPeriodThatDiffersFromItsReceiptClosesOnlyWithAMark`.
