# COPY gave a new column as null

**Symptom.** In a transaction that began before a column was added, `COPY invoices (net) TO STDOUT` gave null for every row, and no error.

**Cause.** PostgreSQL gives `COPY` the latest columns and the rows of its snapshot. It makes no plan, and so passes by [the check that queries get](closed-period-was-empty-to-an-old-snapshot.md).

**Fix.** The transaction that fills a column in leaves it under the name `unready:NAME`. A second one gives it its name, once no snapshot from before the first is left. Any partition's start does that, so a kill in between does no harm.
The sink learns it by freezing its small table of progress, whose age is then that of the oldest snapshot. That counts imported snapshots and standbys with feedback, and needs no right to see other sessions.
It also removes the rows that the first transaction replaced, so a standby without feedback cancels its old snapshots before it replays the second.

A `COPY` that names no columns still has the hidden one, with nulls under an old snapshot. So a column with the word `unready` in every row stands before it until the second transaction. Such a copy has neither the old number of fields nor the new, and no null where the first new one will be.

**Cost.** Adding a column stops the sink, and so all closes, until every older transaction of the database has ended. Closed periods answer meanwhile. The edit locks its tables a second time, briefly.
Each row keeps eight bytes of the dropped column until it is next written, and each such edit uses up one more of a table's 1,600 column numbers. A query that names the new column too early gets SQLSTATE 42703 in place of 40001.

**Test.** `TestCopyUnderAnOldSnapshotGivesANewColumnRightlyOrNotAtAll`, `TestCopyOnAStandbyGivesANewColumnRightlyOrNotAtAll` and `TestDumpOfAnUnfinishedEditIsTakenUp`. The tests of old snapshots now make their queries while the sink waits, since it no longer ends before they do.

**Failed attempts,** by hand in PostgreSQL 15:

- **Hiding it as a generated column,** which `COPY` leaves out. That rewrites the table, and the old snapshot copies no rows at all.
- **Loading the rows again with `COPY FREEZE`,** which every snapshot sees. The old one then has the column, but also later rows, which its other tables lack. A backup would be torn.
- **Row security,** which makes `COPY` plan a query. A superuser still gets null.
