# A paused partition committed into PostgreSQL after a restore

**Found by** a review of [an earlier fix](two-partitions-wrote-two-histories.md).

**Symptom.** A partition was held up between its last check and its commit, while the cluster was restored and another partition read the new history. It then stored changes that the restore had lost.

**Cause.** Nothing ended its transaction.

**Fix.** Each session takes a shared advisory lock that names its timeline. A partition that connects ends the other partitions' sessions that lack the lock of its own, and only then reads their progress.

**Cost.** Two more queries for each connection of a sink with partitions. After a restart of the cluster, a partition may show once that its session was ended.

**Tests.** `TestPausedPartitionStoresNothingOfALostHistoryInPostgres`.
