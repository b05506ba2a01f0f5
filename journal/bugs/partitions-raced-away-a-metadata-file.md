# Partitions raced away a metadata file

**Found by** a tester of the Iceberg sink.

**Symptom.** ClickHouse got 404 for the file that SeaweedFS named.

**Cause.** That catalog gives racing updates one file, and deletes it for the loser.

**Fix.** After an update that may have raced, the sink reads the file, and makes another update if it is missing or shows another snapshot.

**Test.** `TestAMetadataFileThatARaceHasCostIsWrittenAgain`.
