# The roster filled for good

**Symptom.** After 16,384 new disks in a cluster's life, no store could join. With Kubernetes' host names that came at about 12,100, and then 234 of
1,000 stores could not even restart with their own disks.

**Cause.** Every store that ever joined kept its entry in one record of etcd. The limit on ids assumed short names, and a restart makes an entry a few bytes longer.

**Fix.** A store that is gone loses its entry and its counter. Ids are given in order, so one that has been given and has no entry is gone. Other nodes are told just that: the last id,
and the ones that remain. A displaced store is gone only once no range has it, as before, and all such stores now go in one write. The limit is in bytes, and
counts each entry at the most that it can grow to, so a restart always fits. The first tokens of the last 4,096 gone stores are kept, or a late copy of a first
request would displace the store that has its address by now. A larger limit in etcd was tried, and only put off the day.

**Cost.** Control's protocol and its records have changed, so an older directory of control is refused, and left as it is. Each control node still keeps a few hundred bytes of memory for each id ever given, and placement steps over them.

**Each join also walked those,** under a lock, to read one store's counter. After 18,000 disks that was most of a join's cost, and on a busy machine some of the test's 1,000 joins ran out of time.
It now looks the one up. On one core, the test's short addresses took 16.7 s before and 7.3 s after. `TestOneStoresCounterIsReadWithoutCopyingTheOthers` in `internal/control/live` tests the look-up.

**Tests.** `TestStoresCanJoinAndRestartAfterManyDisksHaveBeenReplaced` in `internal/control`. `TestAStoreThatIsGoneTakesNoRoomAndStaysGone` and
`TestAFullRosterFitsOneWriteAndLetsItsStoresRestart` in `internal/control/roster`.
