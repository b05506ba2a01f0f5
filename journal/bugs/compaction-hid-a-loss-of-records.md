# Compaction hid a loss of records from the Kafka sink

**Found by** a tester of the fixes, on Kafka 3.9.1.

**Symptom.** A broker [loses the end of a topic under the same leader epoch](a-broker-lost-records-under-the-same-leader-epoch.md), while one partition of the sink is stopped. The other makes up for the loss, and the topic is compacted.
The first then starts and exits with 0, and the topic lacks keys under checkpoints that vouch for them.

**Cause.** The sink looked for its last record, found none at that offset, and took it to have been compacted away. But that was the other partition's record.

**Fix.** The sink's last record in a partition is also the last of its key, and compaction keeps those. So an offset without a record is a loss, unless the partition now starts after it, or the record was a tombstone, which the progress now says.

The same tester saw a start take five seconds longer, as one does whose fetch from the partitions that it has read holds up the others. A scan's fetch now waits for 100 ms at most.

**Cost.** If another producer writes to the key of that record, and compaction removes the sink's, the topic is refused and must be loaded again. A loss that ends with a tombstone can still be hidden, which is a known issue.

**Tests.** `TestKafkaNoticesALossThoughWhatMadeUpForItWasCompacted`, which also has a sound topic whose tombstone is compacted away.
