# A closed period was empty to an old snapshot

**Symptom.** A bill of 112.50 was 0.00, with no error, for a `REPEATABLE READ` transaction that overlapped a widening, and for a plain query that waited behind it. A new column summed to null in the same way.

**Cause.** PostgreSQL gives a query the latest definitions, but the rows of its snapshot. A rewritten table has none of those, and a new column is null in all of them.

**Fix.** The function that guards every answer has the columns that it was made for, and compares them with those in the progress as the snapshot shows it. It compares the tables' files too, for a rewrite of the user's. Comparing only the files would have missed a new column.

**Cost.** Such a reader gets SQLSTATE 40001, and must try again. So does one that overlaps a `VACUUM FULL` or a `CLUSTER`.

**Test.** `TestWrongBills/ClosedPeriodKeepsItsBillWhileAColumnIsWidened` and `/OldSnapshotSeesNoUnfilledColumnOrRewrittenTable`, and `TestBillsAreRightOrAnErrorInAStorm`.

**Still open.** Such a transaction finds the plain table empty too, and nothing of the sink's runs in that query. Widening without a rewrite, by a second column, would show it nulls instead. Waiting for old snapshots misses those that are taken while the edit runs. `TestOldSnapshotReadsAWidenedTableRightlyOrNotAtAll` shows it.
