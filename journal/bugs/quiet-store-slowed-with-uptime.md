# A quiet store slowed with every hour that it ran

**Symptom.** At one write a second, an insert held the store's loop for 120 ms after an hour. After four it took 2.6 s, and allocated 1.4 GiB.

**Cause.** Each truncation of the shared Raft log deleted the range from record 0 to the last, so all its tombstones overlapped. Pebble cuts n of
those into n²/2 fragments at the next read, and a quiet store does not flush its memtable for hours.

**Fix.** A truncation begins where the last one ended, and deletes a few records one by one. [uptime.md](../uptime.md) has the figures,
and the other things that we then found growing.

**Tests.** `TestATurnOfAQuietStoreDoesNoMoreWorkAfterAnHour`, `TestAStoreForgetsAPeerThatIsGoneOnceTheyShareNoRange` and
`TestAReplicaThatNeverGetsItsSnapshotLeavesMemory` in `internal/store/replica`, `TestAPeerThatIsNoLongerUsedCostsNoGoroutine` in
`internal/store/transport`, `TestAPoolClosesItsConnectionsToAddressesThatHaveLeft` in `internal/rpc`, and
`TestStoresThatHaveLeftDoNotCountTowardsTheSizeOfTheCluster` in `internal/uplink`.
