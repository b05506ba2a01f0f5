# Tables that change, and rows that do not fit

## The problem

With a fixed tables file every sink was exact. Somebody who then edited the file as a user would found one closed period billed as 112.505, 112.51, 100.00, 90 and
nothing, with no error from the query. Periods also closed with rows set aside, and a table could not be added without a new ledger. The choices below were made
by argument and checked by tests against the real destinations; we did not build the alternatives, so there are no timings to compare.

## Which edits to allow

| Option | Why not |
|---|---|
| Any edit, and recompute from the stored values | That is what we had. Closed periods follow the file |
| Apply an edit only from the next period on | One column would mean two things, and a bill subtracts a previous value of the old meaning from a value of the new |
| Allow an edit if no stored cell would change | It needs a scan, cannot be done for a topic, and cannot tell an older file from a newer one |
| A version number in the file | People forget to raise it |

So the file may only grow, which is decided from the stored definitions alone, once, for all sinks. An older file is simply one that has shrunk. Two exits keep the
rule from being a trap: a table's columns are free until its first snapshot is in, and `--drop` gives up a column, or a table that is still that new, with its name.

In PostgreSQL each partition used to fill in its own rows after an `ALTER` that had already committed. Now one transaction alters, fills and rewrites the schema in every partition's
progress row. The compare-and-set on that row then stops the partitions with the old file, with no new check on the path of a commit. The price is that readers wait for the fill.

## Loading a table in place

A snapshot of now would need a second feed to catch up with the first, and a checkpoint for each table until they met. Interleaving chunks with the changes, as Debezium's incremental snapshots
do, is for sources that cannot read the past. Ours can, and the sink's hold keeps the history at its checkpoint. So the snapshot is read there, while the checkpoint stands still, and the
first snapshot is just the first such load. The other tables wait for it.

Kafka gets a new column this way. We first meant to send the rows as `r`, as Debezium does, but a Flink table without a key adds each to its sums again. An update whose `before` lacks the new column is right with and without a key.

## Dead letters

A local file is lost with its pod, and needed some 400 lines to stay in step with a destination that commits by itself. A table, an index, a topic and a directory of letters would be four mechanisms,
and in OpenSearch not atomic. So the letters are a field of the progress, which every destination already commits with its data. Each commit rewrites them, hence the limit of 1,000.

A period could close and then be marked as incomplete, but anybody who joined the tables themselves would miss the mark, and a replay would change a closed period. So it does not close. The audit is
taken at once and stored, since the stores' history may be gone by the time that the letter is cured. A replay puts the change in at its own timestamp, and mends the previous value of the key's next change.

A correction in the store does not settle a letter there. Dropping 12.505 because it later became 12.50 would bill the period between without it, and nobody would have decided that. `--discard` is that decision.

## What it costs

One run each, on a busy 32-core machine, with 400,000 invoices in PostgreSQL with `--history` and periods of a second. Each figure is a whole run of the sink, with the closing of its periods.

| Run | Seconds |
|---|---|
| The first snapshot | 4.6 |
| `--resend`, of an intact table and of an emptied one | 5.0 and 7.5 |
| A restart that offers 1,000 letters in vain | 0.6 |
| Widening a column, and replaying 1,000 letters in front of later changes, in a history of 400,000 | 37 |
| A new column | 11 |

## What we got wrong

A row that is sent again is skipped if it is a dead letter, and at first so was a row of a first snapshot. A key that had fitted no table was then left out of the table that was added for it, and its letter
settled. `TestBilling/TableForStrayKeysSettlesTheirLetters` found that.
