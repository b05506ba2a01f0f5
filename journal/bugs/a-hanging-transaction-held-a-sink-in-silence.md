# A hanging transaction held a Kafka sink in silence

Kafka 4.4, killed amid a commit, can skip that commit's markers as it restarts. The progress topic then has a transaction that never ends, and the sink waited for it at
every start with only "context deadline exceeded".

The sink now looks for a transaction that is open in its partitions though the coordinator has ended it, and writes the missing markers itself. They are a commit's if the coordinator says so.
They are an abort's if the transaction is later than the last one that committed progress, and has left nothing open in that topic.
[The first cure could lose records](a-skipped-marker-lost-committed-records.md).

Otherwise the sink stops, names the partitions, and says to load new topics. Kafka's own tool can only abort, while other partitions may have committed, so changes could be lost or repeated.

Tests: `TestKafkaSinkFinishesAHangingCommitOrRefusesToGuess`, and with real crashes `TestKafkaSinkGoesOnOrSaysWhyAfterItsBrokerIsKilled`.
