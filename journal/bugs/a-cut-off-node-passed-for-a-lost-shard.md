# A node that was cut off made a sound OpenSearch index pass for one that was set back

**Found by** a tester of the fixes, on three nodes behind a balancer.

**Symptom.** Cut the node that has a primary off from the others, and let the sink write on into the replica that takes over. At a later connection the balancer gives the request for statistics to the first node.
The sink exits with 1 and says to delete the index, though a search finds every document. If the node is killed instead, the sink goes on.

**Cause.** A node answers for statistics without asking the cluster's manager, and still takes its copy for the primary. That copy's highest sequence number is below the one that [the progress has stored](opensearch-kept-a-shard-that-was-set-back.md).

**Fix.** Before it takes a shard for set back, the sink asks the manager where the primaries are. If another node has answered for one, it connects again.

**Cost.** One more request, only when a shard seems to be set back. It needs the right to call `_search_shards`.

**Tests.** `TestShardIsNotTakenForSetBackOnTheWordOfAFormerPrimary`.
