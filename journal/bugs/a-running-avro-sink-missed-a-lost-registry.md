# A running Avro sink missed the loss of its registry

**Found by** a tester of the sinks.

**Symptom.** The registry was replaced by an empty one, and the sink went on committing records under ids that it could give to other schemas.

**Cause.** The sink read its schemas back only as it connected.

**Fix.** Once a commit's records are acknowledged, and before its progress is written, the sink reads back the schema of each table that has records in it. It reads the others every ten seconds.
A mismatch ends the connection. The next one stops if a committed record has that schema, and otherwise registers it again.

**What was rejected.** Going on while the registry is silent, since a registry that is being replaced is silent first. A timer alone, since it lets commits through.

**Cost.** A commit asks the registry once for each table that has changed, and the sink waits while the registry is down. A loss just after that look is noticed by the next commit.

**Test.** `TestARunningAvroSinkNoticesThatItsRegistryIsLost`.
