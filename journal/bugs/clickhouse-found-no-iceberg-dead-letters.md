# ClickHouse found no Iceberg dead letters

**Found by** a tester of the Iceberg sink.

**Symptom.** A condition on `dead_letters` matched no row.

**Cause.** A record's page index gave the empty string for both bounds, as the Parquet sink's once did.

**Fix.** Records have no page index.

**Test.** `TestARecordHasNoPageIndex`.
