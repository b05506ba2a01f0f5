# Dropping a key's column made every row a misfit

**Found by** a tester of the sinks.

**Symptom.** After `--drop` of the column for a key's last part, closed states changed in PostgreSQL, and the other columns were null in Parquet and OpenSearch.

**Cause.** In a table with a prefix, the highest part that a column reads says how many parts a key may have. That number fell with the drop.

**Fix.** An edit that lowers it to anything but zero is refused before anything is written.

**Cost.** To be rid of that column, one must add another for the same part.

**Tests.** `TestLastPartOfAKeyKeepsAColumn`.
