# DuckDB's state dropped a row that became a misfit during the query

**Found by** a tester of the Parquet sink.

**Symptom.** While a column was added, `state` gave 100,000 of 100,001 rows with no error.

**Cause.** The misfits were checked in one pass. Another read the rows, perhaps from a file that had been replaced since, and dropped each misfit in silence.

**Fix.** The scan itself raises the error, in `changes` too.

**Cost.** None that we could see.

**Tests.** `TestWrongSumsInParquet/StateKeepsARowThatBecomesAMisfitDuringAQuery`, which makes the checks pass in the place of the race.
