# A hanging transaction held a Kafka sink in silence

Kafka 4.4, killed amid a commit, can skip that commit's markers as it restarts. The progress topic then has a transaction that never ends, and the sink waited for it at
every start with only "context deadline exceeded".

Before it fences its predecessor, the sink now notes which transactions are open in its partitions, and whether the coordinator's latest is a commit. Whatever is still open from an
earlier epoch after the fence hangs. If it is known to have been committed, the sink commits an empty transaction in those partitions, whose markers end both. That needs no new right,
and is fenced like any other.

Otherwise the sink stops, names the partitions, and says to load new topics. That is so for an abort, and if a copy was killed between its fence and the cure, since the coordinator then forgets
the outcome. Kafka's own tool can only abort, while other partitions may have committed, so changes could be lost or repeated.

Tests: `TestKafkaSinkFinishesAHangingCommitOrRefusesToGuess`, and with real crashes `TestKafkaSinkGoesOnOrSaysWhyAfterItsBrokerIsKilled`.
