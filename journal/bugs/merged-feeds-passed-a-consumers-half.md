# Merged feeds took a consumer past its half of a node

**Found by** a tester of security.

**Symptom.** With two shards, one consumer held 1,280 of a node's 2,048 feeds, and a second got only 768.

**Cause.** A merging node asks the shards with its own certificate, so `readers.add` charges those feeds to nobody. By the code, `callerOf` has the same gap for look-ups of previous values.

**Fix.** The merging node passes the certified name along, and a shard believes it from a node. Feeds and look-ups are charged to that name. A shard that refuses for the consumer's share ends the merged feed, which can be resumed.

**Cost.** A merged feed counts twice on the node that merges it, since it takes two of that node's feeds. The refusal comes after the feed has begun, so over HTTP the stream just closes.

**Tests.** `TestAConsumerWithMergedFeedsLeavesAnotherHalfOfANode` in `internal/capture/serve`.
