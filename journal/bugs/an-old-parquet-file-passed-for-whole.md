# An old or empty Parquet file passed for whole

**Found by** a tester of the Parquet sink.

**Symptom.** A lost file was put back from before a column was added. The sink exited with 0, and Spark's sum was 1.00 and not 1,001.00.

**Cause.** The inventory compared only names.

**Fix.** It compares each file's size with its latest entry. `--resend TABLE` writes a file of another size anew, if it has the right rows.

**Cost.** A local directory takes one more call for each file. An old file of exactly the same size is still noticed only by DuckDB's macros.

**Tests.** `TestFileFromBeforeAColumnIsReportedAndAResendMendsIt`.
