# Catching up filled a half-empty disk

**Found by** a tester of replication and storage.

**How it showed.** A store with 660 of 1,500 MiB free returned after the logs had been cut. It filled its disk and exited, up to seven times, and once stayed stopped.

**Cause.** It staged all snapshots at once, beside the replicas that they replace, with no look at its disk. A start then took those staged files for data. The ballast, too, could count on room that a stage or a flush was about to take, and a compaction on that which a start needed for its replay.

**Fix.** A start, snapshots and the ballast claim their room in one ledger, from which compactions also read, and what is yet to be flushed is taken off first. Snapshots are staged together only while they fit above the reserve.
Any stage, a restore's too, fails at a quarter of the reserve, and the store then gives back all the room that it can. Staged files count as free at a start. The ballast grows back when room returns.

We did not refuse every snapshot whose size does not fit. That size is a guess from before compression, so a store with enough room could have been refused for ever. One alone may always try.
Nor does a store delete its old replica to make room, since it may have acknowledged entries that only one other disk has.

**Cost.** A store with no room for one copy of a range stayed behind until somebody split that range. Now [it has control do so](../followers-without-room.md#a-range-that-does-not-fit-twice).

**Tests.** `TestAStageFailsBeforeItFillsTheDisk`, `TestStagesDoNotCountOnTheSameRoom`, `TestStagedFilesDoNotKeepAStoreFromStarting` and `TestNobodyCountsOnTheRoomThatAFlushWillTake`.
