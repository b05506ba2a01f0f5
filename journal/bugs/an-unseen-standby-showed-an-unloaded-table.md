# A standby that the server could not see showed an unloaded table

**Found by** an outside test with real standbys of PostgreSQL.

**How it showed.** A report in `REPEATABLE READ` counted 0 of 1,000 rows, on a standby that followed by archived logs, and on one whose link was down as the load ended.

**Cause.** The sink ran the `VACUUM` that makes standbys end old snapshots only if a standby was connected or had a slot. It inferred from a missing row that there was none.

**Fix.** It always runs the `VACUUM`, and waits up to three seconds for that to take effect if it knows of no standby. And on a standby, the table's statistics fail any query whose snapshot is from before the table had its name.

**Our first fix** waited for the `VACUUM` without a limit. A tester showed that a long writer in any database of the server then stopped all of the sink's tables.

**What is left.** A plain `COPY TABLE TO` makes no plan. So it can still give a part of the rows, in an old transaction on such a standby, if a long writer was open as the load ended.

**Test.** `TestAStandbyThatTheServerCannotSeeShowsNoOldSnapshotAnUnloadedTable`.
