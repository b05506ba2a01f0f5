# Compaction removed a partition's checkpoints

**Found by** a tester of the Kafka sink.

**Symptom.** A compacted topic had no checkpoint of a partition of the sink that had stopped.

**Cause.** In the feed's format all checkpoints had the empty key.

**Fix.** With several partitions, each has the key `rangefeed:checkpoint:I/N`.

**Cost.** Readers of such a sink must tell checkpoints by their header or type. A key of the store with that prefix is refused.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/CompactionKeepsEachPartitionsCheckpoint`.
