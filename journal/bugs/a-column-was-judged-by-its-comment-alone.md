# A column was judged by its comment alone

**Symptom.** A backup from before a column was added was put into all of a PostgreSQL sink's tables. The sink went on, and closed periods summed that column to null, with no error.
And if somebody had replaced a column's comment, its next widening rewrote the table, which was then empty to older transactions.

**Cause.** The sink read from the comment what a column was and whether it was filled in. A comment does not go back with the rows, and anybody may write one.

**Fix.** A column is filled in unless the progress has it too. If the comment is not the sink's, the progress says what the column was. So a dump without comments is taken up as well.

**Cost.** None.

**Test.** In `TestRestoredTables`: `ColumnThatIsNewerThanTheBackupIsFilledAgain` and `ColumnsWhoseCommentsAreGoneAreNotRewritten`.
