# Dropping a retired table stopped the PostgreSQL sink

**Found by** an outside test of the ledger.

**How it showed.** The manual lets you drop a retired table of a sink without `--history`. The sink then exited, and if the table shared a prefix, no start worked.

**Cause.** Every check, lock and migration went over all tables of the file.

**Fix.** They go over `keptTables`, which leaves a table out once the partition has passed its retirement. A ledger keeps all its tables, since its closed periods and receipts have them.

**Test.** `TestATableThatHasBeenRetiredCanBeDroppedUnderItsSink`.
