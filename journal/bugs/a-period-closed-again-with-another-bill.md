# A period closed again with another bill

**Found by** outside tests of the ledger and of the procedures, and by our own reading.

**How it showed.** After a restore of PostgreSQL, the lost periods closed again with other answers and no error. That took a column with another source, another secret for a newer table,
or a cluster that had lost an order or a discard, through a rebuild, a forced promotion or an outdated backup location. `sink verify` passed most of them.

**Cause.** A second close never looked at the period's receipt, and a cluster that had lost its receipts took the new ones. Nothing recorded what a column had meant.

**Fix.** [A close needs the cluster's receipt, and stops where that differs or may be lost](../receipts-for-closed-periods.md#receipts-as-a-guard). The cluster keeps the columns' definitions.

**Tests.** `TestARestoredLedgerKeepsTheSourceOfANewerColumn`, `TestAPeriodThatDiffersFromItsReceiptClosesOnlyWithAMark`, `TestALocationThatLacksADiscardChangesNoBill` and `TestALedgersAnswersOutlastOrdersAndRestores`.
