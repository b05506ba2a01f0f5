# A standby that the server could not see showed an unloaded table

**Found by** an outside test with real standbys of PostgreSQL.

**How it showed.** A report in `REPEATABLE READ` counted 0 of 1,000 rows, on a standby that followed by archived logs, and on one whose link was down as the load ended.

**Cause.** The sink ran the `VACUUM` that makes standbys end old snapshots only if a standby was connected or had a slot. It inferred from a missing row that there was none.

**Fix.** It always runs it, and the other way of waiting is gone. So the rename now also waits for older transactions that only write, such as those of other sinks in the same database.

**Test.** `TestAStandbyThatTheServerCannotSeeShowsNoOldSnapshotAnUnloadedTable`.
