# A range that was born during a planned stop waited for a dead store

**Found by** a tester of replication and storage.

**How it showed.** A store was stopped, a range split, the logs were cut, and another store died. When the first returned, the new range and the checkpoint waited for the dead one.

**Cause.** A parting excuses only a replica that is marked as caught up, and only a split passed that mark on. The parent's snapshot skipped the split.

**Fix.** From cluster version 3 on, a recovery peer's answer has its range's version and first key. An empty replica takes the mark of the replica that had that key when the process began, if that one's version is earlier.

**Wrong guesses.** The new range's own snapshot cannot bring the mark: that range has no leader until the empty replica votes. Nor can range ids tell which ranges are newer than a parting, since each control node reserves a block of them.

**Cost.** A few bytes in each answer. A second restart between the parent's snapshot and the new range's still waits, as any failure does before a store has caught up.

**Tests.** `TestARangeThatIsBornDuringAPlannedStopNeedsNoDeadPeer` and `TestARangeThatAnOldDiskHasForgottenInheritsNoExcuse`.
