# A load's guard passed without its rights

**Found by** a review of the fix for a tester's find in [the guard on a first load](../a-table-amid-its-first-load.md).

**Symptom.** If the role that began a first load lost its rights on the progress, as when the tables were given to another, a query amid that load got the rows so far.

**Cause.** The guard reads the progress as that role. It passed when it could not, so that a whole table would not fail for good.

**Fix.** The sink records that a table is whole in a comment on the guard's statistics, which every role can read. A guard that cannot read the progress passes only if its snapshot has that comment.
The comment is written after the commit that ends a load, and brought in line with the progress at each connection. It goes with the statistics when a table is loaded anew.

| Option | Why not |
|---|---|
| Read the progress as the caller too | Most readers have no rights on it |
| Grant it to all | It has keys and dead letters, and a grant does not open its schema |
| Write the comment in the load's last commit | Two partitions that end together would each see the other unfinished |
| Put it on the table's trigger, which a new owner may comment on | Users drop that trigger when they retire a sink, and their whole table would then fail |

A tester of the fix found that a refused comment, as under an event trigger that forbids DDL, stopped the sink at every start. The sink now warns and goes on.

**Tests.** `TestALoadIsGuardedThoughItsFirstRoleHasLostItsRights` and `TestALoadEndsThoughTheDatabaseHasBegunToRefuseDDL`.

**Cost.** One query for each table, at each connection and at the end of a load. A whole table is refused if the function's owner cannot read the progress and the comment is missing,
as when a role that does not own the statistics has finished the load. The error gives the `ALTER FUNCTION` that ends that.

**Since then** the guard and its tests have gone, and a table is [loaded under another name](../a-table-amid-its-first-load.md).
