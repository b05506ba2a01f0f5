# One writer for each partition of a topic

**The problem.** A Kafka sink with N partitions placed every key as Kafka's own producer does, by Murmur2, while the sink's partitions divide the keys by XXH64. So every writer wrote to every partition of the topic, each at its own pace.
A tester stopped one of two writers for 12 s under a Flink job with windows of 5 s. The closed windows had 254 of 336 rows, because the other writer had moved every watermark on. The topic was complete, and no written promise was broken.

**The choice.** Partition P of the topic belongs to writer P mod N. A writer I puts a key with the hash H into `I + N * (H / N mod K)`, where K is the number of partitions that it owns.
If N divides the count, that is simply H mod the count. So the keys stay where they are if N is later doubled and still divides the count. The same run then had all 284 of 284 rows (one run, on a crowded machine).

| Option | Why not |
|---|---|
| Divide the feed by Murmur2, and keep the placement | The stores and capture would need a second hash, and in Debezium's format Kafka hashes the record's key with its schema, which only the sink knows |
| Demand that N divides the count | It refuses users' topics for nothing but an even spread |
| The new placement for a single sink too | It has one writer anyway, and its users may join its topics with others that Kafka's producer has placed |
| Refuse a `--topic-partitions` below N | Such a command line worked before, and a reader that subscribes gets the extra partitions by itself. A user's own topic with too few is refused |
| Keep every writer's checkpoints in every partition | A checkpoint has a time, so it would move the watermark just as a change did |
| Divide the topics of checkpoints and transactions too | They describe the tables' topics and name their writer. It has not been done, and the guide says so |

**Topics that exist.** Their keys cannot move: a key would have versions in two partitions, which Kafka does not order, and compaction would keep the stale one for ever. A tombstone in the old partition does not help, since a reader may meet it after the new row.
Going on in silence keeps the wrong answer, and a forced reload throws a topic's history away for users who have no such reader. So the sink refuses, before it fences the running copy, and names both the reload and `--keep-old-topics`.
Each topic's form is recorded in the progress by the topic's id, and `own_partitions` in `Requires` stops an earlier build from moving the keys back.

**What it costs.** A topic of several writers can no longer be joined, partition by partition, with one that Kafka's producer has placed. A reader of the feed's format finds one writer's checkpoints in each partition, where it found all.

**Tests.** `TestEachPartitionOfATopicIsInCommitOrder`, `TestEachPartitionOfATopicHasOneWriterAndSomeKeys`, and `TestTopicsThatAnEarlierReleaseBegan`, which runs the real `c8955f36`.
