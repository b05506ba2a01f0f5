# A hanging transaction held a Kafka sink in silence

Kafka 4.4, killed amid a commit, can skip that commit's markers as it restarts. The progress topic then has a transaction that never ends, and the sink waited for it at
every start with only "context deadline exceeded".

After it has fenced its predecessor, the sink now asks each partition that it writes to whether an earlier epoch of its producer still has a transaction open there.
If so it stops, names them, and says to load new topics.

It does not end the transaction. Kafka's tool can only abort, while other partitions may have committed, so changes could be lost or repeated. Writing the markers itself would need
rights over the whole cluster, and the coordinator forgets the outcome when the id is taken over.

Test: `TestKafkaSinkGoesOnOrSaysWhyAfterItsBrokerIsKilled`. About one crash in five shows it.
