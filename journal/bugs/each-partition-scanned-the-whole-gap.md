# Each partition of a stalled consumer scanned the whole gap

**Symptom.** Eight partitions that stalled together at the reference load caught up at 2.2 times the live rate, beside three other readers, and waited
up to 11 s for a checkpoint. One reader of all keys manages 13 times.

**Cause.** A partition is a hash of the key, so the stores read every block of the gap for each one, and threw seven eighths away. Each reader had spools of its own,
which were filled one at a time.

**Fix.** A spool holds all partitions, and [its readers share it](../long-replays.md).

**Test.** `TestPartitionsThatFellBehindTogetherShareOneScanOfTheGap`. Without sharing, the stores went over 90,942 changes for 10,000.
