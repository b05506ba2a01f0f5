# A corrected column missed another partition's rows

**Symptom.** A column's source was corrected during a partitioned snapshot. 30,028 of 300,000 invoices kept the old source, and periods closed with 29,699,720 for 30,000,000.

**Cause.** The type stayed the same, so there was no `ALTER TABLE` and no lock. The other partition committed rows that the fill's cursor never saw.

**Fix.** The fill locks its table. The other partition's next commit then comes after the migration, and fails.

**Cost.** The table can be neither read nor written until the migration commits, as was already so for a new column.

**Test.** `TestWrongBills/ColumnThatIsCorrectedDuringTheSnapshotIsRightInEveryPartition`.
