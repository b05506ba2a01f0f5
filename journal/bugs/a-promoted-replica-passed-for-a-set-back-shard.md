# A replica that had just become the primary passed for a shard that was set back

**Found by** a tester of the fixes.

**Symptom.** Give an index `replication.type: SEGMENT` and a replica, and kill the node with its primary. A sink that connects in the next seconds exits with 1, and says to delete the index, although that has every document.

**Cause.** Such a replica has its latest writes only in its translog. It calls itself the primary before it has replayed those, and answers reads from its old segments meanwhile. So the sink found an earlier [witness](a-running-sink-wrote-over-a-set-back-shard.md) than its progress had.

**Fix.** Before it takes an index for one that was set back, the sink refreshes it, which waits for the end of a promotion, and looks again.

**Cost.** A few more requests, and only for an index that seems to have been set back.

**Tests.** `TestOpenSearch/ReplicaThatHasJustBeenPromotedIsNotSetBack`, in which a proxy answers as the real replica did.
