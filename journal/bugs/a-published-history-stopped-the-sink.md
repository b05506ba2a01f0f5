# A published history stopped the PostgreSQL sink at its next column

**Found by** a tester of the sinks.

**Symptom.** Once `invoices_changes` was published for logical replication, adding a column failed with SQLSTATE 55000, and was tried again for ever. By the code, a replay before a later change and pruning fail likewise.

**Cause.** The sink makes that table without a replica identity, so PostgreSQL refuses to update it.

**Fix.** The sink exits with code 1, and says how to give the history a replica identity: a unique index on `(ts, key)`. It does not make one itself, since every sink would pay for that index with each change.
`REPLICA IDENTITY FULL` would need none, but a subscriber would have to compare the `json` column, which has no equality.

**Cost.** None.

**Tests.** `TestPublishedHistoryTakesANewColumn`, which follows the advice.
