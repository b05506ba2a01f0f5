# A drop beside a running partition left no file that fitted

**Found by** a tester of the sinks.

**Symptom.** One partition of a Kafka or Parquet sink was restarted with `--drop` for an empty table. Within two seconds the table's first record reached another, which still ran.
Both then refused the new file, since the table had a record, and the old one, since it had been dropped.

**Cause.** Outside PostgreSQL, a running partition looks at the others only now and then. Each progress was judged alone.

**Fix.** A drop is judged once the progress of all partitions has been read, and stands if any has stored it. The record stays in the destination, as the rows of a table that was still loading do.

**Cost.** If a Kafka sink has a partition that was never started, a drop is refused only after the sink has connected, which makes a running copy connect again.

**Tests.** `TestDropStandsIfARunningPartitionStoresTheTablesFirstRecord`.
