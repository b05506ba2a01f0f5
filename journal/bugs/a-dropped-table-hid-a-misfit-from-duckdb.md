# A dropped table hid a misfit from DuckDB

**Found by** a tester of the Parquet sink.

**Symptom.** A table was described anew under another name. `misfits` was empty, and `state` gave 59,999 of 60,000 invoices with no error.

**Cause.** `misfits` took a fitting row of the same timestamp in any table, even a dropped one, for a later version. `state` then filtered the misfit out.

**Fix.** The macros leave out dropped tables. Another table's row settles only a key that fitted no table.

**Cost.** `state` of a dropped table is an error.

**Tests.** `TestWrongSumsInParquet/DroppedTableHidesNoMisfit`.
