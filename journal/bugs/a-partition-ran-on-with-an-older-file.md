# A partition ran on with an older tables file

Kafka, Parquet and OpenSearch looked at the other partitions' files only as they connected. One that was not restarted went on without the new column, and 50 of 100 documents had it.

They now look before a commit, at most every two seconds, and always before the one that ends a load. A partition that still has the file which this copy found at its start is
judged as it was then, or a copy that corrected a column during the first snapshot would stop itself. With N partitions, each look costs N - 1 reads of a progress,
and a partition with an older file now stops until it is restarted with the new one.

Tests: `RunningPartitionWithAnOlderFileStops` in `TestWrongDocumentsInOpenSearch` and `TestContractOfTypedLogs`, and `TestCorrectionOutlivesASiblingThatAwaitsItsRestart`.
