# A missing Parquet file stopped the upgrade

**Found by** a tester of the fixes.

**Symptom.** A sink that had gone on without a deleted file, as the guide says, exited at each start of the new build. The only way forward was a new location.

**Cause.** The first start [writes old files anew](spark-found-no-rows-for-a-filter-on-text.md) as for a new column, which needs every file and manifest.

**Fix.** Unless the table gains a column, the sink mends what is there, reports the rest as before, and goes on. The manifests do not call that table's files alike, so a later start mends a file that has been put back.

**Cost.** While a file is missing, each connection reads the manifests once more. A file that is damaged still stops the sink, until it is put back or removed.

**Tests.** `TestMendingWaitsForNoFileThatIsMissing`.
