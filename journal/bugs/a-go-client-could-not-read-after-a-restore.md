# A Go client could not read after a restore had undone a split

**Found by** a tester of the clients.

**Symptom.** Copy a stopped cluster, start it, and split a range. Open `client/kv`, and scan across the split. Start the cluster from the copy. Each scan of that client now fails with "region unavailable",
and did so for 624 s, while a new client reads at once. With the latest disks in place of the copy, it goes on. TiKV's Python client goes on after the restore too.

**Cause.** TiKV's Go client takes a range whose epoch is lower than that of a cached range which overlaps it for stale news, and does not keep it. The first request drops only the cached range that it was sent to.
The other half of the old split stays in the cache until it has been idle for ten minutes, and meanwhile keeps the restored range out.

**Fix.** The version of a range that clients see rises with the timeline, as the other half of its epoch already did. A store refuses a version from another timeline.

**Cost.** None.

**Tests.** `TestAClientReadsOnAfterARestoreHasUndoneASplit` and `TestAClientThatOutlivesARestoreScansEveryKey`.
