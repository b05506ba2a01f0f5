# An Iceberg sink deleted a renamed table's files

**Found by** a tester of the Iceberg sink.

**Symptom.** A table was renamed to keep it. A new sink made one of the old name, which got the same location, and destroyed the first.

**Cause.** A sweep took every file with a sink's kind of name for its own.

**Fix.** Names begin with a hash of the table's UUID. An older name goes only if one of the sink's records has listed it, and a metadata file only if it has the UUID. Refusing a location that has files was the other option, but dropped tables leave files too.

**Test.** `TestASweepLeavesAnotherTablesFilesInItsLocation`.
