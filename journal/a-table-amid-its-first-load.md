# A PostgreSQL table amid its first load

A load commits many times, in each partition, and may take days. A reader must get the whole table or an error.

| Option | Why not |
|---|---|
| One transaction | A killed load could not resume, and partitions commit apart |
| A second table, copied into the user's at the end | The user's is empty until then, which is as wrong. Its constraints would refuse a row days late, in one transaction with all the others |
| Revoking grants, or row security | Neither stops the owner or a superuser. Row security also fails a backup by any other role |
| A lock | It ends with the sink's session, and holds up the other partitions |
| Statistics that check the reader's snapshot of the progress | Our first design, which was never released. [Its patch](load-guard-statistics.patch) is kept. See below |
| **The table under another name, with its partitions and views** | Chosen |

## Why the statistics lost

The planner evaluates a table's statistics for each plan, so a function in them could fail every query, through views too, with no switch that a crash could tear. It cost 0.08 ms a plan.
But it took five rounds of fixes, for renamed schemas, lost rights, foreign keys, prepared queries and `pg_dump --inserts`, and two faults could not be fixed at all:

- `COPY TABLE TO` makes no plan, and gave the rows so far. Whatever failed it would have failed `pg_dump` too.
- A restore [failed at a materialized view](bugs/a-restore-failed-at-a-materialized-view.md) of the table, since that is filled by a query.

A name that does not exist fails both a query and a `COPY`, and `pg_dump` finds the other name by itself.

## The design

We had turned the rename down because the user's own table has the name already, and its views would follow it and show the part. The answer is to rename the views and partitions too.
A materialized view is also emptied, so that a dump has no `REFRESH`. What cannot be renamed is refused before anything changes.
So are a function whose `BEGIN ATOMIC` body follows the table to its new name, and a parent of the table. Renaming those would also take away whatever else they serve, for days.

- **The catalog is the only record.** Each connection looks which of the two names exists. The rename is one transaction, so a kill or a dump at any step leaves a state that the next start understands.
  A load that `c8955f36` began is simply a table that is not loaded and not hidden, and the next start hides it.
- **A rename shows to old snapshots,** since PostgreSQL looks names up in the latest catalog. So the sink first waits for the snapshots from before the load's last commit.
- **Other partitions keep running.** While a table is hidden, each transaction takes a shared advisory lock and looks the name up. The rename takes that lock exclusively.
- **The column `checkpoint` stays null until the rename,** since readers wait for it.

## Wrong guesses

- We first waited by `VACUUM`, as for a new column. That waits for every open writer too. In one test with nineteen sinks in a database, first loads stood behind other sinks' transactions for three minutes.
  So we used `VACUUM` only if the server had standbys. But [it may have one that it does not know of](bugs/an-unseen-standby-showed-an-unloaded-table.md), so the sink now gives it three seconds otherwise.
- `to_regclass` after the advisory lock still gave the old name, and stopped a partition in three tests. It takes no lock, and so does not read the catalog's invalidations. The look-up now queries `pg_class`.

## What it costs

A long transaction delays the table's name, and the partition that ended the load writes nothing meanwhile. Triggers and subscribers that go by the name need care, as the guide says.
The error is PostgreSQL's own "relation does not exist", with no hint. Queries of a loaded table no longer pay for a guard.
