# After partitions were added to a topic, its readers ended with old rows

**Found by** a tester of the sinks, with the Flink job of the guide and a real Connect worker.

**Symptom.** Load 20,000 invoices with `--debezium` into a topic of one partition, raise that to four, change every invoice, and run the sink again. It exits with 0, and its checkpoints vouch for the topic.
The guide's Flink job, started from the earliest offset, still gives a null total after 75 s. With 40,000 invoices, a Connect worker that had the guide's settings handed its connector the old amount last for about 17,860, with no error.
With 5,000 it was right, probably because the old partition fitted one fetch. Without the new partitions both readers are right. The guide says only that keys move, and promises that each key comes in order and that the totals come back by themselves.

**Cause.** The sink picks a key's partition from the present count, so most keys have their old versions in one partition and their new ones in another. Kafka orders nothing across partitions, and a reader by key keeps what it reads last.
Flink's hashes then differ, and Connect has none to compare. Neither `--resend` nor compaction removes a record from the old partition.

**Fix.** The progress already has a length for each partition, and so their count. The sink stops at a topic that has more, unless it has had no record of the table yet, and says how to load it anew. A running sink compares the count at each commit.
We could have gone on placing keys by the old count. But then a key would not be where Kafka's own producer puts it, as we promise, and a join with another topic of the same count would miss rows in silence.

If `f9a35a2` has already written to the added partitions, the progress has the new count. But each partition's oldest records were placed by the old one, and at least half of all keys move when the count grows.
So a start whose progress does not record this check reads up to 64 of its keys in each partition, and refuses a topic in which one is not where it would go now.
At first it also gave up after 100,000 records. A tester of the fixes pointed out that an idle sink's checkpoints come to that within a day, and such a topic did pass. Now only a wait for the next record is bounded.

**Cost.** Adding partitions stops the sink until the topic has been deleted and sent again. The first start after an upgrade reads the beginning of each partition, one after another, and the whole of one that has fewer than 64 of the sink's keys.

**Tests.** `TestKafkaKeepsEachKeyInOrderAfterPartitionsAreAdded`, with a running sink, a new start, and the remedy. `TestKafkaSinkStopsAtALossThatNoAcknowledgementShows/PartitionsThatWereAddedUnderTheFirstReleaseAreFound`.
