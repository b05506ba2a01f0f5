# A mistyped discard gave up versions that had been billed

**Found by** a tester of the fixes.

**Symptom.** After a restore, a discard was repeated with a timestamp that was a little too high, as one is that a JSON tool has rounded. The sink exited with 0, and an earlier period's bill of 50 had become 0.

**Cause.** Any order that named no change was taken for [one for the row of an added table](a-restore-billed-a-discarded-row-of-an-added-table.md), and so covered all of the key's versions since the backup. Its table was not looked at.

**Fix.** A start with `--discards-repeated` records in the progress which tables the backup lacks, and only their orders are traced. For another table, an order above the checkpoint that names no change is refused before anything is stored.

**Cost.** The field `readded` in the progress.

**Still open** in a table that the backup lacks. The timestamp of its snapshot was lost with the database, so a wrong one reads as a true order for a row of that snapshot.

**Tests.** `TestRepeatedDiscardWithAWrongTimestampGivesNothingUp`. The one that ends in `InAnAddedTable` is marked as expected to fail.
