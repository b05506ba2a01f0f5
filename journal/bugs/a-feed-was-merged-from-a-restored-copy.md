# A feed was merged from a shard of a restored copy

**Symptom.** Found in review. A capture node of a restored copy took over the address of one of the original's two shards. The original's feed then had 10 changes of 20,
under checkpoints whose counts and digests agreed, whether the Go client or a capture node merged it. The consumer had given its position.

**Cause.** Only the first shard checks a position. The others were known by the cluster's id alone, which a copy shares.

**Fix.** Capture nodes name their timeline on their calls, as stores do, and refuse a node of another. They also tell it to the Go client, which picks all shards from the timeline of the node that it prefers.
If that is the copy's, the copy refuses a position from after it was made. A consumer with no such position [cannot tell it from a restart](stores-answered-another-cluster.md).

**Cost.** A client that connects in the milliseconds in which only some shards have heard of a new timeline has one node merge for it, until it next reconnects.

**Tests.** `TestAFeedIsNotMergedFromACaptureNodeOfARestoredCopy` in `internal/store`, and `TestCoverKeepsToTheTimelineOfTheBestNode` in `client`.
