# A column that left at a reload stayed in a connector's table

**Found by** a tester of the sinks, with a real Connect worker.

**Symptom.** A first load stopped at a misfit. The column was taken out of the file, and the topic deleted and sent again. The connector's table kept the column's values in about 1,000 of 6,002 rows. With `--drop` it did not.

**Cause.** `resumeColumns` kept a column in the schema, as a null, only if it was dropped.

**Fix.** It does the same for the columns in the progress's `left_columns`. [Avro keeps neither](avro-leaves-a-dropped-column-stale.md).

**Cost.** A connector's table may get a column of nulls for one that left before any record had it. A connector that may not alter its table stops if that lacks the column, as a tester of the fix showed.

**Test.** `TestAColumnThatLeavesAtAReloadStaysInTheSchemaAsANull`.
