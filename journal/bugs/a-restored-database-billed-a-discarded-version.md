# A restored database billed a version that had been discarded

**Found by** a tester of the sinks.

**Symptom.** A bad version was discarded, its period was billed, and later the column was widened for other reasons. The database was then restored from an earlier backup.
The sink closed the period again without a word, and its bill went from 0 to 9,999,899, even with the same `--discard KEY`.

**Cause.** The record of the discard is among the commits that the restore has lost, and `--discard KEY` acts only on what the present file refuses.

**Fix,** not yet made. Keep the record of discards outside the database too, or at least refuse a `--discard KEY` that would pass a version which fits. `--discard KEY@TS` does repeat the decision, but nothing tells the operator to give it.

**Tests.** `TestRestoredDatabaseDoesNotBillADiscardedVersion`, marked as expected to fail.
