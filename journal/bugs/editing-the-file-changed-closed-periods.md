# Editing the tables file changed closed periods

**Symptom.** A period that had billed 112.505 billed 112.51 after the file was rolled back, and nothing after a typo. A partition with an older file narrowed the column again whenever it reconnected.

**Cause.** The sink made the database match whatever file it had, and committed the `ALTER` before it had looked at any value.

**Fix.** [The file may only grow](../changing-tables.md), and PostgreSQL is migrated in one transaction.

**Test.** `TestBilling/NoEditChangesAClosedPeriod` and `/PartitionWithAnOlderFileStops`, and `TestFileMayOnlyGrow`.
