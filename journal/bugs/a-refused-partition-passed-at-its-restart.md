# A partition that was refused for its snapshot passed at its restart

**Found by** a tester of the fixes.

**Symptom.** Two partitions began together, one with a snapshot and one without. One was refused, but the same command then exited with 0, and the table had 15 of 20 rows.

**Cause.** Only a partition without progress compared its beginning with the others', and the one that was refused had stored its progress by then.

**Fix.** The progress records that a partition began with a snapshot. Every start is refused while one has that and another has tables that were never sent, and the error names the `--resend` that mends it. PostgreSQL also refuses within the first commit, and so stores nothing.

**Cost.** One more field in the progress.

**Tests.** `TestPartitionsThatBeganWithASnapshotAndWithoutAreRefusedUntilItIsSent`.
