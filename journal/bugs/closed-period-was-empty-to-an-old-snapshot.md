# A closed period was empty to an old snapshot

**Symptom.** A bill of 112.50 was 0.00, with no error, for a `REPEATABLE READ` transaction that overlapped a widening, and for a plain query that waited behind it. A new column summed to null in the same way.

**Cause.** PostgreSQL gives a query the latest definitions, but the rows of its snapshot. A rewritten table has none of those, and a new column is null in all of them.

**Fix.** The function that guards every answer has the columns that it was made for, and compares them with those in the progress as the snapshot shows it. It compares the tables' files too, for a rewrite of the user's. Comparing only the files would have missed a new column.

**Cost.** Such a reader gets SQLSTATE 40001, and must try again. So does one that overlaps a `VACUUM FULL` or a `CLUSTER`.

**Test.** `TestWrongBills/ClosedPeriodKeepsItsBillWhileAColumnIsWidened` and `/OldSnapshotSeesNoUnfilledColumnOrRewrittenTable`, and `TestBillsAreRightOrAnErrorInAStorm`.

**The plain tables** were empty to such a transaction too, and to `pg_dump`. Now no widening rewrites a table. A wider scale takes the limits off the `numeric`, which changes only the catalog, and the rows are then updated as for a new column. A `bigint` cannot become a `decimal` in that way, so that edit is refused.
For a new column, each table has a statistics object whose expression the planner evaluates for every plan, and which fails if the snapshot lacks one of the table's columns.

That costs one small query for each plan, and a wider scale takes as long as a new column. Row security would not do, since it spares superusers. Waiting for old snapshots misses those that are taken while the edit runs, and those of a standby.
The tests are `TestAlteredTables/OldSnapshotReadsAWidenedTable` and `/OldSnapshotIsRefusedANewColumn`.

A review found two faults in that check. A query that named one partition of a user's partitioned table passed it by, so the partitions now get statistics too when a column is added (`/OldSnapshotIsRefusedANewColumnOfAPartition`).
And it refused for good a `DO` block that added a column of the user's under an `EXCEPTION` clause and then filled it, so it now knows the caller's subtransactions (`/TransactionThatAddsAColumnOfItsOwnMayFillIt`).

`COPY` of a table makes no plan, and took [a fix of its own](copy-gave-a-new-column-as-null.md).
