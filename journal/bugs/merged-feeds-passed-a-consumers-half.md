# Merged feeds took a consumer past its half of a node

**Found by** a tester of security.

**Symptom.** With two shards, one consumer held 1,280 of a node's 2,048 feeds, and a second got only 768.

**Cause.** A merging node asks the shards with its own certificate, so `readers.add` charges those feeds to nobody. By the code, `callerOf` has the same gap for look-ups of previous values.

**Fix, not yet made.** Pass the certified name along with `rangefeed-for-merge`, and believe it from a node. A shard's refusal must then reach the reader, and not be retried for ever.

**Tests.** `TestAConsumerWithMergedFeedsLeavesAnotherHalfOfANode` in `internal/capture/serve` is expected to fail.
