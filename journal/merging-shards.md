# Merging shards

Any node must answer any request, and the Go client must be able to read shards directly. That is the same
merge twice, so a capture node that needs other shards opens the public client on them, its own shard included.
The cost is one loopback hop for that shard. The gain is one implementation of failover and of the merge.

**Checkpoints.** Shards cut theirs at different timestamps, so their sums cannot be added. We considered having
all shards cut on a common grid of time, which would add half a step to every checkpoint's lag. Instead a
checkpoint is an item in the k-way merge, sorting after its own timestamp's changes. When it is the lowest item,
every shard has passed it. The merger sums the changes afresh, and each shard's own digest is checked on arrival.

**Failure.** When one shard's stream fails, all of them are closed and the reader resumes from the merged
checkpoint, as after any other failure. Resuming only that shard would save a few reconnects. But starting over
also chooses the set of shards anew, which is all that changing their number needs: the old set serves until it
has a hole, and then the new one does.

**Cost.** `BenchmarkReplay*` in `internal/capture/serve`, with every node and the reader in one process, on a
shared 32-core machine with a load average near 200. Two runs each, in millions of 250-byte changes a second:

| | One shard | Four, merged |
|---|---|---|
| To the Go client, which merges | 2.8–2.9 | 2.3–2.5 |
| Over HTTP, merged by a node | 2.6–2.7 | 1.1 |

**By hash, not by span.** The feed's partitions are by hash, so a partition whose count is a multiple of the
shards' lies in one shard, and a hot spot spreads by itself. The price is that each shard's catch-up scans the
same ranges. The front and the client do not support shards by span, so this choice is by argument and has not
been measured.
