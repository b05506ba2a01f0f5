# Compaction hid deletes from Flink and Connect

**Found by** a tester of the Kafka sink.

**Symptom.** In a compacted topic, a reader that had been away for seconds kept a deleted invoice for good.

**Cause.** The cleaner kept the tombstone and removed the delete's envelope, on which alone those readers act.

**Fix.** A tombstone's key ends in a space. It is the same JSON, so readers that act on tombstones still do, but the cleaner keeps the envelope. We rejected `min.compaction.lag.ms`: it fails a reader that is away for longer, and a new one that is amid the topic when the cleaner passes.

**Cost.** A compacted topic keeps one record for each deleted key, with its previous value. A reader that compares keys as bytes must act on the envelope. Tombstones of earlier builds are as they were.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/CompactionKeepsDeletesForConnect`.
