# Reloading a table while the others flow

## The problem

A table's filter and masks were fixed for good, so masking one more field of invoices cost billing its ledger. No table could be retired.
`--resend` read one snapshot at one checkpoint, and all tables waited: 17 s for a million rows. It removed no row, and after a recovery of ranges the ledger and Kafka refused it.

## How rows and changes meet

| Option | Verdict |
|---|---|
| Let a resend roll, as a first load does | Its rows all have one old timestamp and come in no order. The destination already has later changes of those keys, and a log cannot skip them |
| One long snapshot beside the feed, patched by the changes seen since | It needs a set of all keys that have changed, which a kill loses |
| Load a second table, and swap | Closed periods would stay behind in the first |
| **Slices in key order, each a snapshot at the present checkpoint** | Chosen. The state is one key, no history is held back, and each slice meets the changes exactly |

Only the last was built. A slice lasts 250 ms, or `--interval`, and then the changes catch up with the present.

## When the rules change

The first design was one rule for all: a key keeps the old rules until the sweep passes it. That is exact with no help from the destination, so Kafka's and a webhook's previous values are what their readers have.
The slice takes a timestamp that no commit has, which it finds by reading the feed over the next one.

**It would have given wrong bills.** Which period gets a row's credit would depend on how fast the sweep ran. A database that is restored from before the reload closes its periods again, and would have billed them otherwise.
We saw that on paper, before any code. So PostgreSQL changes the rules for all keys at one timestamp:

- The edit that stores the new file for all partitions also stores the highest of their checkpoints, or [the time of the order](bugs/new-rules-were-billed-at-the-wrong-time.md) if that is later. A partition that is behind goes on under the old rules up to there.
- Each change of the reload is dated one timestamp later, however late it is written. Before a real change of a key that the sweep has yet to reach, the sink compares that key's row with the change's previous value, and writes the reload's change first.
- The history is then the same whenever the sweep came by. The test restores a database, and gets the same digest for every period.
- The cluster is told the timestamp before any period closes on it. A restored database uses that one, and refuses to pass it with other rules.
- The stores never had those changes, so they count as negative in the sum of what was withheld. The audit, the books and the seals needed no change.

The cost is that no period closes during a reload. Holding all tables at that timestamp would have been simpler and as exact, but it is the stall that had to go.

OpenSearch takes changes in key order, ahead of its checkpoint, so a key's place in the sweep says nothing about its document. It takes the new rules at once, and is asked before a delete is left out.

The old rules are parsed back from the settings that every earlier release has stored, so no destination needs a migration.

## Mending

In a ledger, a damaged row must be put back with no change, or the bill would take back the damaged amount. A row that differs after a loss of ranges must get a change, because the books count it.
The rows cannot tell which it is, so the order records whether the table had outlived a loss. If that is wrong for some row, the books do not balance and the period stays open.

A plain table's tally cannot be kept through a mend, since a lost row's timestamp is unknown. The next census gives it anew, in the background if the table is large. After a reload of a prefix, only the sum of the timestamps is taken anew, so damage elsewhere still stops the sink.

## Retiring

Taking a table out of a ledger would have broken the receipts and the answers of its closed periods. So a retired table stays in the file, and all its changes count as withheld.
An empty bill would be a wrong one, so its functions fail from that period on.

## Figures

`BenchmarkReload` ran once on a quiet AMD EPYC of 32 virtual cores: one process of a ledger, a million trips, and 2,000 changes of invoices a second. The 17 s of a resend are from another, crowded machine.

| Reload | Took | The worst lag of the other table, against a target of 1 s |
|---|---|---|
| A mend, which found nothing | 16 s | 0.91 s |
| A new mask on every row | 22 s | 1.29 s, which includes the restart with the new file. Missed |

The periods had caught up 12 s after the second, since the lanes then read back its million changes.

**A miss that a tester found.** A sweep must not pass a key whose version was discarded under the old rules, until its correction has come. It first waited for the time by which all discards were known to be corrected. A restored ledger that repeats a discard sets that time to the present, beyond the `--until` that two changes of the rules ask for, so no command could go on. It also exited with 0.
The sweep now waits only while the store still has that very version, and an unfinished reload exits with 1.

**A wrong bill, found by reading.** A connection looked only at each table's next order. So a ledger that was restored from before two changes of the rules took the first, and could pass the second's time before it looked again. Each connection now refuses to go beyond the time of any billed order that it has not taken.

## What was not done

- **A new column still stops the other tables.** PostgreSQL fills it in one transaction so that no reader sees it half filled, and the others have their own ways.
- **No flag went.** `--resend` is the only mend before cluster version 4, and the way to take back a correction of a new table. `--delete-unmatched` and `--repeat-rows` are for destinations that cannot be asked what they have, which a reload cannot cure either. `--topics-checked` is a user's word about readers.
- A ledger does not wait for the backup log before it closes a period on a reload, as it does for a discard. If the cluster and the database are both restored to before the order, the reload is forgotten, and the sink refuses the new file until the order is given again.
