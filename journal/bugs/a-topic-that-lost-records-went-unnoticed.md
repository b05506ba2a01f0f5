# A topic that had lost records went unnoticed

The sink knew a topic by its id, which an unclean election or a restored disk leaves as it was. So it went on, and readers lacked changes for good.

The progress now has the end of each partition, and the sink refuses a topic that is shorter as it connects. The remedy is that of a deleted topic. Beyond 32 partitions
the ends are added up in 32 groups, to bound the progress. Commits in the feed's own format now wait once more for the broker, as those of Debezium's did.

It cannot see a loss that other writers have made up for in length before this partition looks.

Test: `TestKafkaRefusesATopicThatHasLostRecords`.
