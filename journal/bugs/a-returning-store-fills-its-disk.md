# A nearly full store that returned filled its disk

**Found by** a tester of full disks.

**Symptom.** Three disks of 100 MiB were full, and one store was down during the deletes. On its return it ran out of room and exited in all of five runs, and stayed stopped in four, though its peers were mostly empty by then.

**Cause.** Only snapshots claimed room. A follower took every entry, and a catch-up brings up to 16 MiB for each range at once, which it wrote three times over before any of it could be freed.

**Fix.** [A follower stores only what it has room for](../followers-without-room.md).

**Tests.** `TestAFollowerCountsWhatItHasTakenSinceItsDiskWasMeasured` and `TestWhatTheLogHasYetToWriteCountsAsUsed`. In the case that first showed it, no store exits now, and all three end with 92 MiB free.
