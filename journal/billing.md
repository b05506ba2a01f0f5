# Previous values, past states, and what a closed period vouches for

Tried as a new user, billing could not write its invoice query. The history was `(ts, key bytea, value)`, with no time, no
previous value and no opening state. The guide's query [billed an amendment twice](bugs/amendment-was-billed-twice.md), and a period
[closed over missing rows](bugs/period-closed-over-missing-rows.md).

The figures are from PostgreSQL 15 with 1 GB of shared buffers and its default two parallel workers, on a shared 32-core machine at a load of 20 to 120.

```
go test -tags integration ./integration -run xxx -bench BillingQueries -benchtime 1x -timeout 1h
```

That loads ten million invoices through the sink's own writer, and then ten hours of a million amendments and cancellations each.
The stores are left out: the changes and the audit come from memory.

## The state at a past time

The usual way is to keep every version, and take each key's last one at or below the time. That sorts all of history.
But once each change has its previous value and that value's timestamp, a past state is the table with the later changes undone:

```sql
SELECT ... FROM invoices WHERE ts <= T
UNION ALL SELECT before... FROM invoices_changes WHERE ts > T AND before_ts <= T
```

It needs no sort, no index on the history's keys, no copy of the snapshot, and none of the history before T. Seconds, as the median of three, with equal answers:

| As of | Totals by carrier, undoing | By `DISTINCT ON` | One invoice | That hour's bill |
|---|---|---|---|---|
| The last hour | **1.3** | 19.4 | 0.001 | 1.1 |
| The one before | **1.6** | 17.2 | 0.16 | 1.6 |
| Nine hours ago | **1.9** | 12.9 | 1.2 | 1.6 |

The rival had no index either. One on `(key, ts)` would help it, and cost every write a second B-tree. We did not try that.
Undoing gets slower the further back one looks, which suits billing, since it mostly asks about the last close.

One invoice first took 0.6 s. The key has the collation `"C"`, which `RETURNS TABLE` cannot declare, so the filter could not use the index. The function now returns a type that has it.

## Where previous values come from

The feed can send them, at the cost of a read in a store for every change. The table already has them, so the sink takes them from
there. That is right only if the table has every key, which is why `--history` always loads a snapshot. We did not build the other way.

Finding the old row as well as writing it made the history a quarter slower: 58,000 changes a second against 78,000. One statement now finds the row,
records the change, and then updates or inserts without `ON CONFLICT`. In turn, that gave 68,000, 68,000 and 73,000 against 55,000, 63,000 and 59,000 for
the separate statements of b8bf575. [What is left](sink-rates.md#postgresql-and-opensearch-with-tables) is mostly that each value is written once more.

We guessed that smaller chunks would be kinder to the server's caches. Chunks of 4,000 gave 52,000 a second against 62,000 for those of 20,000, and chunks of 50,000 gained nothing
and nearly doubled the sink's memory. Updating by the row's address would save another search, but could skip a row that a user's transaction has just moved.

## What is checked at the close

| | Catches | Misses |
|---|---|---|
| The sink's counters against the audit, as before | A bug in the feed | Anything that happens to the tables |
| A hash in each row, summed | Missing and repeated changes | A row that is altered |
| The changes read back, and their digest computed anew | Any change to a key, a value or a timestamp | Previous values, typed columns, the table of rows |
| **That, and a balance of the state from one close to the next** | Those too | The same alteration made to both tables, or one made after the close |

Taking previous values from the table made the last step necessary: delete a row there, and its next amendment is billed as a new invoice. Closing an
hour of a million changes over ten million rows took 6 to 10 s, beside the writes. It is the one cost here that follows what is stored. Comparing with a
snapshot of the store would be simpler, but would read all the keys from the stores every hour. Triggers that forbid writes would also forbid pruning, and their owner can drop them.

## Typed columns

They are computed in Go, by the code that every sink shares, so a value fits all sinks or none. Generated columns would need no filling and could not be altered, but a cast to `numeric(12,2)` rounds in
silence, one to `timestamptz` is not allowed there, and adding one locks readers out while the table is rewritten. Filling a new column into the ten million rows and
ten million changes took 225 s, before that became one transaction with the `ALTER`, which [readers wait for](changing-tables.md). The feed waits too.

## Dead letters

At first a period closed without its dead letters, and a replay booked them in the open one. That gave bills that were short without a word, so now
[a period waits for its letters](changing-tables.md#dead-letters).

Where only the current state matters, which letters to replay is decided by asking the store what each key has at the sink's checkpoint. The destinations could not all say: a topic cannot be asked, and a table forgets a delete.
