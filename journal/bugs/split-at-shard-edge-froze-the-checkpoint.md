# A split at a shard's edge froze the checkpoint

**Symptom.** Seed 431 of the random test of publisher and subscriber never recovered: one range read
`no_quorum` for good, although its store led it and streamed its changes.

**Cause.** The capture node was limited to a span of keys. A split left the parent wholly outside that
span, so the store announced the new parts and then only that the parent was *lost*. Capture still had the
parent's old bounds, and took all those keys, the new parts' too, out from under the store's watermark.

**Fix.** The store announces the parent's new bounds first, and then its loss.

**Test.** `TestASplitThatMovesTheParentOutOfTheShardKeepsTheOtherParts` in `internal/lab/streamtest`.
