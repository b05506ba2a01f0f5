# Spark found no rows for a filter on text

**Found by** an outside tester. A tester of the Parquet sink showed it for JSON and bytes, and in DataFusion and ClickHouse.

**Symptom.** `WHERE carrier = 'acme'` found none of two rows in stock Spark. We reproduced that on the unchanged build first. It is a bug.

**Cause.** The library writes a page index for every column. For one whose statistics we had turned off, it gave the empty string as both bounds of each page, so readers skipped them all. It also cuts an upper bound that begins with sixteen bytes of 0xFF to below its value. DuckDB, the only reader in our tests, does not use that index.

**Fix.** The sink replaces each file's footer with one that has no page index, and gives a bound of zero the sign that covers both zeros. The fingerprint of a table's columns now includes a version of the files, so each partition's next start writes its old files anew, as it does for a new column.
A row that was a misfit already is not refused again then. Otherwise one corrected value in a table's history would have stopped that start, as it did a widening or a reordering of columns.

**Cost.** Readers skip whole row groups, of up to 4 MiB, and no longer single pages. The first start after the upgrade takes about as long as writing the files did. The files of dropped tables are not mended.

**Tests.** `TestFiltersFindTheirRowsInSparkAndDataFusion`, and `TestFilesWithAFalsePageIndexAreMendedAtTheNextStart`, on a location that the earlier build wrote.
