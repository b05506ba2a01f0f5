# A backup from before a column passed for whole

**Symptom.** A column was added to a PostgreSQL sink's table, which had had no change since its last backup. The rows or the history were then restored alone. The column was null throughout, a state's total was null for 320.00, and the sink went on. So did one without `--history`.

**Cause.** Filling in a column moves no mark and [no tally](a-mirror-missed-that-its-table-was-set-back.md). The last close has no sum of the new column, and the next one takes it as it finds it.

**Fix.** Every sink notes its tables' files. When one is in another file, it looks for typed columns that are null in every row, works them out from the values, and stops if any should not be null.
A migration also notes the columns to which it gave values. Until the sink has passed the new files, a bill or a state fails if one of those is null throughout.

**Cost.** After a restore or a rewrite, the sink reads a table's values once for each column that is null throughout. If the store has since emptied such a column, answers fail until the sink has committed again.
A trigger of your own that blanks a typed column in every row stops the sink then.

**Limits.** This finds a column that is missing, and not [an earlier one of the same name](an-earlier-column-of-the-same-name-passed-for-the-present-one.md). For that, the sink now compares all typed columns.

**Test.** `TestTableThatIsSetBackToBeforeAColumnStopsTheSink`, and `TableFromBeforeAColumnGivesNoAnswer` in `TestRestoredTables`.
