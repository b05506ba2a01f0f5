# Readers took gigabytes of a capture node while they waited

**Symptom.** With `--memory 512MiB`:

1. 800 stalled feeds of 4 MiB values took a node to 3.5 GiB, if they had no history or asked for previous values while the stores were silent.
2. 60 stalled feeds that merged two shards took it to 1.6 GiB.
3. While a range had no quorum, ten merged feeds in key order took it to 1.5 GiB, and each stopped after 2.1 million changes.

**Cause.** A feed was charged only for the batch that it was sending. In the first case it queued with a batch in hand. In the others the Go client inside the node read a dozen
batches ahead, and kept 16 bytes three times over for each change above the checkpoint.

**Fix.**

1. A feed counts the changes below its start before it reads a batch, and is charged for a batch while it waits for the stores or for control.
2. That client is now a *relay*. It has no queues, and charges the reader's connection for all that it has received and not handed on.
3. A relay remembers 16,384 changes, and then folds them into one sum for their stretch of time. It cuts its checkpoints between such sums.

The three now take 0.4 to 0.75 GiB.

**Cost.** A merged feed in key order that has folded changes can no longer drop repeats. So it closes when it loses a shard's node, and its reader resumes from its checkpoint. Its checkpoints
may trail by up to 16,384 changes, and each shard's digests are compared only once a checkpoint has passed all that was folded. A feed without a history gets its first change in commit order only after its count.

**Tests.** `TestReadersThatQueueWithALargeBatchAreChargedForIt`, `TestStalledReadersOfMergedShardsHoldOneBatchEach`, `TestKeyOrderOverShardsGoesOnInBoundedMemoryWhileARangeHasNoQuorum`,
`TestAStalledReaderOfMergedShardsIsChargedForEveryBatchThatItHolds`, `TestShardsThatAreMergedWithFewChangesRememberedEqualOneFeed` and `TestATallyOfLumpsStillCatchesALostChange`.
