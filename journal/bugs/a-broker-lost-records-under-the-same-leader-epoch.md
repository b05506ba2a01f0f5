# A broker lost records under the same leader epoch, and the sink went on

**Found by** a tester of the clients and connectors, on Kafka 3.9.1.

**Symptom.** A broker that is its own controller is killed, and loses the unsynced end of a table's topic. The sink's other partition runs first, and makes the topic as long as it was.
Both exit with 0, and the topic lacks keys under checkpoints that vouch for them.

**Cause.** The sink took an unchanged leader epoch to mean that nothing could have been lost, and then [compared only lengths](a-topic-that-lost-records-went-unnoticed.md). Kafka 3.9 keeps the epoch over such a restart.
Kafka 4.4 gives the same epoch out again if its metadata is set back too. The mistake was in three places: the check of lengths at a start, the choice of whether to [read the topics' ends](lost-progress-made-a-kafka-sink-repeat-changes.md), and the check before each commit.

**Fix.** The progress names the sink's last record in each partition, by its offset and a checksum of its key and value. Every start reads that offset, and refuses the topic if it ends before that, has another record there, or has aborted that one.
An offset without a record passes [only if it may have held that one](compaction-hid-a-loss-of-records.md). Every start also reads the topics' ends, whatever the epochs say.

No broker restarts without ending its connections. So if one has ended, the next commit first looks for the last committed record of each partition, and for the first and last of its open transaction.
If one is missing the sink connects again, which sends the transaction again or refuses the topic. The checks of epochs stay, since they also cover progress that names no records yet.

We did not refuse Kafka 3 instead. That would have stopped sound sinks, and left the case of Kafka 4.

**Cost.** The progress has a new field, of up to 25 bytes for each partition, which earlier builds ignore. Each record takes a checksum. Each start reads all that the sink's other partitions have written since its last commit.
A commit after a connection has ended, even an idle one, makes up to three short reads of each partition. None of this has been timed.

**What this cannot notice.** Only the epoch shows a loss in a partition that the sink has not written to since the upgrade, as a tester of the fixes showed on 3.9.1. An earlier build's progress names no record, and nothing else says what the partition had.
The same goes for a compacted partition in which the sink's last record is a tombstone, since the cleaner removes those too. So the sink now [refuses topics that can lose records](../kafka-durability.md).

**Tests.** `TestKafkaNoticesLostRecordsUnderTheSameLeaderEpoch` sets the broker's metadata back, so it needs no second release of Kafka. It has a stopped sink, a running one, an open transaction, lost progress, and a topic that has lost nothing.
It passes on 3.9.1 too, as do the three earlier tests that failed there for this cause. `TestKafkaSinkStopsIfTheBrokerTakesBackItsLastCommit` still fails on 3.9.1, without harm:
the running sink's next commit ends the transaction that had lost its markers, so nothing is taken back, and a reader finds each record once.
