# A hanging transaction held a Kafka sink in silence

Kafka 4.4, killed amid a commit, can skip that commit's markers as it restarts. The progress topic then has a transaction that never ends, and the sink waited for it at
every start with only "context deadline exceeded".

The sink now looks for a transaction that is open in its partitions though the coordinator has ended it, and writes the missing markers itself. They are a commit's if the coordinator says so.
[The first cure could lose records](a-skipped-marker-lost-committed-records.md).

The coordinator forgets the outcome once the id is taken again, and the sink then stopped and needed new topics. But no later transaction has begun, so the topics tell. The progress is now sent last, and has the exact end of every partition.
If it does not hang, a piece within those ends was committed, and one beyond them was aborted. If it hangs too, the transaction is whole: it ends as it has in any other partition, and commits if it has ended in none.
The sink still stops if those records were lost or compacted away, where no guess is safe, or if the progress is an earlier release's.

A piece was also overlooked if the producer's id had changed, as it does every 32,767 epochs or after a week without use, and readers stalled for good. A piece of a producer that no coordinator knows is now told by its first record.
At first its key was enough. But the brokers also hide a live producer whose id the sink may not describe, and the sink then stopped at that one's open transaction, or could abort it. The record must now be in the sink's own format too.

The cost is one more round trip for each commit with Debezium. Each connection also asks the brokers once about each other producer that it meets.

Tests: `TestKafkaSinkFinishesAHangingCommitThoughItsOutcomeIsForgotten`, `TestKafkaSinkFinishesAHangingAbortThatHasItsProgress`, `TestKafkaSinkRefusesToGuessAMarkerThatWasLost` and `TestKafkaSinkLeavesAloneATransactionThatItMayNotDescribe`.
With real crashes, `TestKafkaSinkGoesOnAfterItsBrokerIsKilled`.
