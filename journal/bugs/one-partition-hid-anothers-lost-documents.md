# One partition hid from another that an OpenSearch shard had been set back

**Found by** a tester of the fixes.

**Symptom.** Run two partitions in turn with `--until`. Put back a copy of a shard's files that lacks only the last run of partition 1, and run both again. Both exited with 0, and the index lacked that run's documents.

**Cause.** Each partition [compared a shard's highest sequence number](opensearch-kept-a-shard-that-was-set-back.md) only with its own progress. Partition 0 had lost nothing, and its writes raised that number above the one that partition 1 had stored.

**Fix.** As it connects, a partition holds each shard to the progress of the others too.

**Cost.** None. It had read their progress already.

**Tests.** `TestPartitionDoesNotWriteOverAnothersLoss`.
