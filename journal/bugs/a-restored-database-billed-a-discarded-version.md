# A restored database billed a version that had been discarded

**Found by** a tester of the sinks.

**Symptom.** A bad version was discarded, its period was billed, and later the column was widened for other reasons. The database was then restored from an earlier backup.
The sink closed the period again without a word, and its bill went from 0 to 9,999,899, even with the same `--discard KEY`.

**Cause.** The record of the discard is among the commits that the restore has lost, and `--discard KEY` acts only on what the present file refuses.

**Fix.** A commit that gives a version up stores its time in the progress, and the sink reports that before it closes a period. Control keeps the latest. A start whose progress has an earlier one is refused before it writes.
The way forward is `--discard KEY@TS` for each version, with `--discards-repeated TIME`. The flag covers no later discard, so it does no harm by staying on a command line.

Control keeps a time and not the versions, of which there may be any number, since all sinks share one record. So it cannot check that the list is complete.
The report follows the commit, or a kill between the two would look like a restore. A sink that is killed just then reports at its next start, and [whoever closes a period reports for all partitions first](an-unreported-discard-was-billed-after-a-restore.md).

**Cost.** One more flag, and one more call at each start with `--history`. A restore to before a discard now needs a person, even if the tables file is the same. `consumer delete` forgets the record.

**Tests.** `TestRestoredDatabaseDoesNotBillADiscardedVersion`, which follows the refusal's advice, and `TestControlRemembersADestinationsLatestOwnerAndDiscard`.
