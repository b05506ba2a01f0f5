# A correction to an earlier value stopped a restore

**Found by** a tester of the fixes.

**Symptom.** A key went from 100 to a bad value, its table was added, the row was discarded, and the key was put back to 100. After a restore from before all that, the repeated discard left two dead letters, and no period closed. Without the order, the earlier 100 counted.

**Cause.** The order [covers the key's earlier versions](a-restore-billed-a-discarded-row-of-an-added-table.md), and each was given up only if the store no longer had its value.

**Fix.** They are given up if the store has corrected the row that the order names.

**Cost.** One more read for each such order.

**Tests.** `TestDiscardOfAnAddedTablesRowIsRepeatedThoughItsCorrectionIsAnEarlierValue`.
