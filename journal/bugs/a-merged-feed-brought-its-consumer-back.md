# A merged feed brought its consumer back

**Symptom.** We opened a named feed over HTTP on a cluster with two shards, deleted the consumer, and restarted the other shard's node. The consumer was back,
though the feed's one request had named the [count of deletions](a-late-copy-of-a-call-deleted-a-consumer.md). It then held history for 72 hours, and a new feed by that name began at the old one's position.

**Cause.** A node that merges shards reads them through the Go client, under the consumer's name. That client creates the name whenever it connects, and finds the count by itself.
A node that had been paused or cut off could do so after its reader had left.

**Fix.** The node marks its requests to the shards, and a marked request creates and moves no consumer. The node has already done that when it admitted the feed.

**Cost.** One more key in the metadata of those requests.

**Test.** `TestAMergedFeedDoesNotBringItsConsumerBack`.
