# A table that was given up stayed unreadable

**Found by** a review of [the guard on a first load](../a-table-amid-its-first-load.md).

**Symptom.** After `--drop TABLE`, each query of the PostgreSQL table failed for good, and was told to run the sink. If the user had partitioned the table, it stayed so even when it was loaded under another name of the file.

**Cause.** The guard took a table that the progress lacks for one that is yet to be loaded. A new load replaced the table's guard, but kept those of its partitions, which asked about the old name.

**Fix.** The guard reads in the progress that the table was given up, and says so. It offers to drop the table, to read its rows in one session, or to keep them with a `DROP STATISTICS` that it spells out. A new load replaces the partitions' guards too.
To take the guard off at the drop would have been simpler, but a report that still named the table would then get a part, with no error.

**Test.** `TestATableThatIsGivenUpAmidItsLoadSaysHowToGoOn`.

**Cost.** One more read of the progress, for a query that fails anyway.

**Since then** the guard and its tests have gone, and a table is [loaded under another name](../a-table-amid-its-first-load.md).
