# A Go client could not read after a restore had undone a split

**Found by** a tester of the clients.

**Symptom.** Copy a stopped cluster, start it, and split a range. Open `client/kv`, and scan across the split. Start the cluster from the copy. Each scan of that client now fails with "region unavailable",
and did so for 624 s, while a new client reads at once. With the latest disks in place of the copy, it goes on. TiKV's Python client goes on after the restore too.

**Cause.** TiKV's Go client takes a range whose epoch is lower than that of a cached range which overlaps it for stale news, and does not keep it. The first request drops only the cached range that it was sent to.
The other half of the old split stays in the cache until it has been idle for ten minutes, and meanwhile keeps the restored range out.

**Fix,** not yet made. `client/kv` sees the timeline in the ids of the peers that control names, and should empty the client's cache of ranges when that changes. For the stock client, a new timeline would have to raise every range's epoch above any that a lost history can have reached.

**Tests.** `TestAClientReadsOnAfterARestoreHasUndoneASplit`, marked as expected to fail.
