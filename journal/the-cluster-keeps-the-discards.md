# The cluster keeps the discards

## The problem

A ledger's discards were only in its database and its log. After a restore of the database, the operator had to copy each from the log to the command line. Control had the time of the last, a count and a digest, to check that list.
A dozen notes in `bugs/` are about this one procedure, and two faults were left:

- A discard that was left out changed a closed bill, wherever the cluster had lost its digest or the operator gave `--discards-omitted`.
- A restored cluster [refused every ledger](bugs/a-restored-cluster-refused-an-untouched-ledger.md), even one that had never discarded anything.

## The design

Control has a second record for the sinks, `SinkRecords`, with numbered orders for each partition of each destination. [`records.go`](../internal/control/sinks/records.go) lists its five rules.
It is apart from the reports, which are rewritten every few seconds. A `SinkRecord` is per sink and an order is a `oneof`, so settings, a tables file and other orders can be added.

- **The order comes before the commit.** We had rejected that for the time of a discard, since a kill between the two would look like a restore. With the version itself in the cluster, looking like a restore does no harm: the next start makes the discard.
- **An order belongs to an origin,** which is the first id that a destination had. By name alone, a new ledger would inherit the discards of a retired one. By the present id, a backup from before a copy was found would miss them.
- **A close waits for the backup log.** The earlier note proves that no rule can tell a restored cluster whether a discard followed the end of its log. That holds only while a period can close on such a discard. Now none can, so the end of the log has every discard that matters.
- **The time of the last discard stays,** as the guard for whatever the orders lack. Each part says up to when it is complete, and the sink presents that time in place of its own.

## Options that lost

| Option | Why not |
|---|---|
| Orders in the log, with no wait | It only makes the wrong bill rarer. A log that is down for an hour is ordinary |
| The commit waits for the log, and not the close | It would hold a transaction of PostgreSQL's open, and stop the tables too. Only closed answers are promised |
| Orders as keys in the store | They would be in every backup for nothing. But a restore to an earlier time would lose them, sinks would need the right to write, and feeds would show them |
| Dropping orders below the horizon | A sink that is stuck at a mass discard holds the horizon, so room would never come. A cluster that is restored from an older backup needs the old orders too |
| Forgetting at the limit, unasked | It is safe, but the operator would learn of it only amid a restore |
| No `--discards-repeated` at all | A backup without a log, a rebuilt control and copied directories still cannot know. The only other way forward is a new ledger, for a database that has lost nothing |
| Deleting the check of the old count | We did, and a run with the real earlier build showed that it has stored only that. A list that lacked a discard then passed |
| Comparing the old digests exactly | The digest stops at the upgrade, and the operator's list does not. So the elimination over bits stays, for those discards alone |

## What the model found

`TestNoHistoryOfRestoresChangesAClosedBill` runs control's functions against a sketch of the sink, with stale owners, a log that dies, and restores of both sides. It tells 20,000 stories of up to 80 steps in two seconds.

- **Wrong guess:** that a sink need hand over its database's discards only if the last is later than the cluster knows. A restored cluster vouches up to the present, but may lack a discard on which no period had closed yet. The ledger then closed on it, and a later restore billed it (seed 351). The sink now hands over whatever the cluster lacks.
- Reading that story showed that the cluster must have the time of a discard before it forgets the orders, and not only before the next close.
- Writing the model showed that a database can have billed what a copy of it has discarded. The time alone used to refuse that one, and the orders would have let it pass. It is refused again.

The operator's model, [`TestModel`](sink-model.md), no longer knows how to repeat discards, so any refusal after its restores fails it. [The planted bugs](planted-bugs.md#discards) cover each rule.

## What it costs

- One write in control for each connection of a ledger, and for each commit that discards. One read for each segment of the log, and one for each close after a discard.
- A stopped log stops billing after a discard, until it is started or retired. At first the wait stopped the audits too. With `--max-hold 12s` and a wait of 40 seconds, their hold lapsed and 16 periods of two seconds could never close. The audits now go on, as they do beside a dead letter.
- A sink can discard about 5,000 versions before it needs `--forget-discards`. There was no limit.
- `--discards-omitted`, the upkeep of the count and the digest, the second commit for the log's lines and a process's memory of its discards are gone. `--forget-discards` is new.

## What is left

A location cannot show that its log was retired, or that it is a copy which lacks the last segments. A cluster that is restored from one takes its orders for complete, unless a later backup there shows otherwise.
A bill changes only if the database is set back too, to before a discard that came after that end, of a version from before it.
The only rule that would refuse it is to ask after every restore, which is the fault that this design removes. `TestALocationThatLacksADiscardChangesNoBill` shows the wrong bill.
