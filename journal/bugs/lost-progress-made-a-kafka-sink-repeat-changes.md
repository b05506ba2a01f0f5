# Lost progress made a Kafka sink repeat changes, and a lost marker undid a commit

If an unclean election cut the progress topic alone, the sink went on from the older progress and sent committed changes again. If it cut only a commit's marker off a table's partition,
that was still as long as the progress said, and the running sink's next abort took the committed records with it. Nothing said so in either case.

When one of these partitions has a new leader, or there is no progress, the sink now reads its topics from the last record that the progress covers. It refuses to go on if that record of its own was aborted,
or if a later change of its own keys was committed. It reads the markers itself, so a sibling's open transaction does not hold it up. A partition that a commit does not write to is counted to its end, markers included.
The remedy is that of a deleted topic.

Such a start reads all that the siblings have written since this partition last committed, which for a new partition is all that they have written. [Every start now does so](a-broker-lost-records-under-the-same-leader-epoch.md), since a loss need not bring a new leader.

Tests: `TestKafkaNoticesThatItsProgressAloneWasSetBack`, `TestKafkaTellsLostProgressFromAbortsAndSiblings` and `TestKafkaNoticesThatALostMarkerHasUndoneACommit`.
