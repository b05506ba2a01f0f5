# A published history stopped the PostgreSQL sink at its next column

**Found by** a tester of the sinks.

**Symptom.** Once `invoices_changes` was published for logical replication, adding a column failed with SQLSTATE 55000, and was tried again for ever. By the code, a replay before a later change and pruning fail likewise.

**Cause.** The sink makes that table without a replica identity, so PostgreSQL refuses to update it.

**Fix,** not yet made. Give the table a replica identity, or exit with that advice. `FULL` is the simplest, but must first be tried with a subscriber, since the table's `json` column has no equality.

**Tests.** `TestPublishedHistoryTakesANewColumn`, marked as expected to fail.
