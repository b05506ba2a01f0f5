# A retired table was torn, and dropping it stopped the sink

An outside test of the destinations found that a retired Parquet table had halves of transactions, and lacked changes from ten seconds before the order. Deleting a retired topic or index ended the sink, and the index had its progress.

**Cause.** Each partition retired the table at its own stored checkpoint. Every kind went on checking it like any other.

## One timestamp

| Option | Verdict |
|---|---|
| The order's own time | A running partition hears of it two seconds later, and has passed it |
| The highest checkpoint of all partitions | Only PostgreSQL can read that under a lock. It does so |
| Each partition stops the table, and the highest place counts | One stopped partition would hold up the others' table, and it needs a new field |
| **A lease in the feed's time** | Taken. A partition takes a timestamp, looks at the orders, and passes nothing over five seconds later. Whoever sees the order proposes the present plus five seconds, and the cluster keeps the first proposal |

A log with one partition needs no lease, and takes the order's time or its checkpoint. OpenSearch always needs one, since it writes ahead of its checkpoint. The watcher renews the lease every two seconds, for one more call, and the pump renews it itself if it must. The cost is that such a sink waits while it cannot read its orders.

## Leaving it alone

`Progress.LeavesAlone` says when. The sink then connects again, each kind opens without that table, and only then is the order done.

- Kafka must choose its topics before it has fenced the last copy, from a progress that may have been aborted. If the committed one disagrees, it opens again.
- OpenSearch moves its progress in the two steps that `--drop` already had.
- Iceberg publishes the table once more unless it is gone, since the last copy may have died before it showed the last changes.

A tester of this fix found that it had closed a way out. If the topic or index was deleted first, the table could never reach its time, and `--resend` was refused. A table that is gone now retires at the stored checkpoint. Loading it again, only to retire it, would have brought back what somebody had deleted. The test is `TestATableThatIsGoneRetiresAtOnce`.

**Test.** `TestATableRetiresAtOneTimeInAllPartitionsAndCanThenBeDropped`, with a stalled partition, in five kinds.
