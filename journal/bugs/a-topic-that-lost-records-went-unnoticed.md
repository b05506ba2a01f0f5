# A topic that had lost records went unnoticed

The sink knew a topic by its id, which an unclean election or a restored disk leaves as it was. So it went on, and readers lacked changes for good.

The progress now has the end of each partition, and the sink refuses a topic that is shorter as it connects. The remedy is that of a deleted topic.
A length alone was not enough: a sibling's later records, or those of a sink that ran on through the outage, made up for the lost ones. So the progress has each partition's leader epoch too,
and the sink asks the brokers where that epoch ended. A running sink that finds a new leader connects again before it commits.

The cost is that each commit waits for two more answers, a change of leader makes the sink send its open transaction again, and a sink's topics may have 4,096 partitions in all, to bound the progress.

[Lost progress and lost markers](lost-progress-made-a-kafka-sink-repeat-changes.md) needed more, and so did [a restart under the same leader epoch](a-broker-lost-records-under-the-same-leader-epoch.md).

Tests: `TestKafkaRefusesATopicThatHasLostRecords` and `TestKafkaRefusesATopicWhoseLostRecordsHaveBeenMadeUpFor`.
