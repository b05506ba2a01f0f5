# A restore failed at a materialized view

**Found by** a tester of the sinks, in [the guard on a first load](../a-table-amid-its-first-load.md). `d2c6d7c4` restored such a dump, and filled the view from a part of the table.

**Symptom.** `pg_restore` of a dump from amid a first load failed at a materialized view of the table. With `-1` it restored nothing, and the error's advice, to run the sink, could not be followed.

**Cause.** A dump does not have a view's rows. It has a `REFRESH`, which is a query of the table.

**Fix.** The guard is gone. A table is [loaded under another name](../a-table-amid-its-first-load.md), and its materialized views are emptied until the user refreshes them, so a dump has no `REFRESH`.

While the guard was there, we had turned these down:

| Option | Why not |
|---|---|
| Excuse a restore's `REFRESH`, as its check of a foreign key is | The view would give a part as the whole, even after the load |
| Excuse it, and guard the view too | That guard cannot tell, once the load has ended, whether the view was filled before. The sink may not own the view either |
| Have the guard mark the view as unfilled | That is a write to the catalog from inside the planner, which only a superuser may make |
| Have the sink empty such views as a load begins, so that dumps have no `REFRESH` | They are the user's, may have other tables' rows, and could then not be refreshed concurrently |
| Keep the guard out of dumps | The restored table would answer with a part until a sink ran |

**Tests.** `TestTheUsersOwnTableAndItsBackupGiveNoAnswerWhileTheLoadIsStopped` restores such a dump in one transaction, from an archive and from a script.
