# A skipped marker lost committed records in Kafka

A marker ends all that its producer has open in a partition. So if a restarting broker skipped a commit's marker there, the next abort took the committed records with it, though the progress
had passed them. Readers found 31 of 40 changes, and nothing said so. It happened in two ways:

- A running sink began its next transaction without looking, and that one was aborted, as any is when the sink is killed.
- The sink's own cure, an empty transaction in those partitions, was interrupted and so was aborted.

Now each commit waits until it has ended in every partition, and no transaction begins before that. The cure writes the markers directly, and before the sink takes its id, so it can be interrupted and repeated.
A hanging abort no longer calls for new topics when the progress shows that it was one.

Each commit costs at least two more requests. The cure needs the right to alter the cluster; a sink without that stops, and can be started again once it has it.

Test: `TestKafkaSinkEndsAHangingTransactionAsItWasDecided`. `TestKafkaSinkGoesOnAfterItsBrokerIsKilled` now also holds the topics to the store after its crashes.
