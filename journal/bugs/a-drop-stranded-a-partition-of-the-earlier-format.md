# A drop stranded a partition of the earlier format

**Found by** a tester of the fixes, from reading. We then showed it on real processes.

**Symptom.** One partition was left in the earlier format, with letters of keys that fitted no table. Its sibling added their table, and then dropped another.
From then on every start of either was refused, and was told to start without the added table, which a file may not lose.

**Cause.** PostgreSQL stores a drop in the progress of all partitions. In the earlier format, a dropped table means that keys may have been passed over without a letter.

**Fix.** Such a drop is refused before anything is changed, until that partition has been started once.

**Cost.** One more start, only if a partition was not upgraded with the others.

**Tests.** `TestVerdicts/DropWaitsForAPartitionOfTheEarlierFormatWithLettersOfNoTable`.
