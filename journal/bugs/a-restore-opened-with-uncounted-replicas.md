# A restore opened a cluster with uncounted replicas

**Found by** an outside tester, by reading.

**How it showed.** If a follower was away or behind at the final count, `restore --from` only warned, and opened the cluster. Our own test began again whenever that happened.

**Cause.** Each replica ingests a backup's rows outside Raft, so only the count proves that they are equal.

**Fix.** A count of rows waits for every replica, and says which keys wait. A count of changes does not, since those go through Raft. So a standby can still be promoted while a store is down.

**Cost.** A restore, and a standby's first load, do not end until a store that is down has returned or has been replaced.

**Tests.** `TestAClusterWhoseFollowersDifferFromTheLeaderIsNotOpened`, which discards no run now, and `TestAReplicaThatMissedAFileAndIsAwayIsAwaitedAndGetsItsRows`.
