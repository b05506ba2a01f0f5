# A drop beside a running partition stopped the sink for good

**Found by** a tester of the clients and connectors.

**Symptom.** One partition of a Kafka or Parquet sink dropped an empty table. Within two seconds the table's first record reached another, which was still running. The new file was then refused because the table had a record, and the old one because it had been dropped.

**Cause.** Outside PostgreSQL each partition stores its own edit, and a running one sees the others' only now and then.

**Fix.** A table that has records may be dropped if some partition has stored that it dropped it. So that verdict waits until all partitions have been read, which is still before anything is written.

**Cost.** The few records stay in the destination, as the rows of a table that was dropped amid its load do.

**Tests.** `TestTableThatOnePartitionHasDroppedCanBeDroppedByAll`.
