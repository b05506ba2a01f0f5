# A PostgreSQL table amid its first load

A load commits many times, in each partition, and may take days. A reader must get the whole table or an error.

| Option | Why not |
|---|---|
| One transaction | A killed load could not resume, and partitions commit apart |
| A table of another name, renamed at the end | The user's own table, with its views, grants and constraints, has the name already. Logical replication goes by names too. A load that stops at a constraint is cured by `ALTER TABLE` under the usual name |
| That table copied into the user's at the end | It is empty until then, which is as wrong. Its constraints would refuse a row days late, in one transaction with all the others |
| Renaming the user's table aside meanwhile | Its views follow it, and show the part. Triggers that name it break, and so does a partition that an earlier release runs |
| Revoking grants, or row security | Neither stops the owner or a superuser. Row security also fails a backup by any other role |
| A lock | It ends with the sink's session, and holds up the other partitions |
| A guard that is dropped with the last commit | An older snapshot then has the part, and no guard |
| **Statistics that check the reader's snapshot of the progress** | Chosen |

The planner evaluates a table's statistics for each plan, which already [guards new columns](bugs/closed-period-was-empty-to-an-old-snapshot.md). So every query is checked, through views too, whoever asks.
There is no switch that a crash could tear. A load that an earlier release began gets the guard at the next start, and so does a backup from amid a load. Tables that were loaded before get none.

`ANALYZE`, `CREATE INDEX` and the check of a new foreign key evaluate the statistics too. Failing those would stop autovacuum's analysis, and the restore of a backup. The guard tells them from a query by their locks, or by the text of that check.

## What is left

`COPY TABLE TO` makes no plan. Only another name for the table would stop it, at the costs above. Anything else that failed it would fail `pg_dump` of the whole database, which sends that statement, for as long as a load takes.

The restore of a backup from amid a load [fails at a materialized view](bugs/a-restore-failed-at-a-materialized-view.md) of the table.

## What the first version got wrong

A tester of the fix found these. `TestTheGuardOfALoadSurvivesNewNamesOwnersAndStarts` and `TestAPlainTableGivesNoAnswerDuringItsFirstLoad` show them.

| Symptom | Cause | Fix |
|---|---|---|
| A whole table failed every query once the sink's first role had lost a right | The guard reads the progress as that role | It then [goes by a comment](bugs/a-loads-guard-passed-without-its-rights.md) that the sink writes after the load |
| A renamed schema had no guard, or that of a later load | The guard knew the progress by its full name | It looks in its own schema. An argument would let any caller choose what it reads with the sink's rights |
| A migration read a part after it had added a foreign key or an index | Their locks excused the whole transaction | Only the key's own check is excused, and a table without progress |
| A prepared query read a part after a new start in the same table | Nothing discarded its plan | The guard is made anew |
| `pg_dump --inserts` failed amid a load | It reads by a query | Its cursor is excused |

## Cost

Each plan for such a table reads the progress. A prepared statement pays only when it is planned.
In one run of `pgbench` with the first version, on a busy machine, with two partitions, a look-up by key took 0.38 ms, and 0.30 ms without the guard. Prepared, it took 0.17 ms either way. Many dead letters make the progress larger, which was not timed.
