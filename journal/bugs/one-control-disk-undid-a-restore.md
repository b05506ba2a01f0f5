# One control disk from before a restore overwrote the sound ones, or condemned them

**Found by** a tester of backups and restores.

**Symptom.** A cluster was restored whole, and went on. One control node then got its directory from before the restore. It won the election, a confirmed acknowledgement vanished, and a position from after a lost commit was accepted. If it rejoined instead, the next restart of all three nodes called both sound disks old.

**Cause.** Disks were ordered by their ages and terms, which compare only within one history. A node that rejoined also kept what its old disk remembered of its peers' ages.

**Fix.** `member.json` and the hello carry the last 64 timelines. Nodes whose chains have parted never run etcd together, and ignore each other's ages. The one that has settled less rejoins, and forgets its peers' ages. [The rule](../two-histories.md) is the same for stores.

**Cost.** A hello grows by about 100 bytes for each timeline. Until a restored cluster has settled something, such a disk stops a start of all three nodes. The message says to empty it.

**Tests.** `TestOneDiskFromBeforeARestoreChangesNothing`, `TestADiskOfAnotherHistoryNeitherRunsWithItsPeersNorCondemnsThem` and `TestNoTwoStatesOfOneHistoryHaveParted`.
