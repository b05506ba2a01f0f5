# Fan-out that costs what is delivered

## The problem

Every seal woke every feed, which filtered the frame and wrote a checkpoint. At 2,000 commits a second, a thousand narrow consumers took another reader's lag at p99 from under 20 ms to between 189 and 411.
Each prefix or partition also read, checked and filtered the whole log, at 0.4 µs for each change. A hundred narrow backlogs took 4.8 s from the log, and 0.1 s from the stores.

There were two more costs, which we found by reading. Seals were slowed by the number of all readers, so the crowd set the other reader's lag even with cores to spare.
And each narrow feed looked at its own ranges' frontier every 20 ms, and then went through all the waiting changes, since its own keys are nearly always a little ahead of the log.

## The design

Both halves produce the same thing: a list of *refs*, each with a change's offset, size, timestamp and digest. One function fetches those from memory or from disk, and the digest checks them in place of the frame's checksum.

- **At the log's end, a router** reads each frame once. It finds the feeds that want a key in a tree of spans, with a table of partitions under each.
- **Further back, each segment has an index,** which lists its changes by key.
- **Wherever either fails,** through damage, an overflow or a deleted file, the cursor reads whole frames as it always did. So the cursors' fuzz test, with its damaged disks, covered the new paths unchanged.

| Choice | The other way | Why |
|---|---|---|
| An inbox holds refs | It holds copies, or pointers into the frames | A stalled reader would hold its changes' bytes, or keep 64 KiB alive for each change |
| The index is a file beside its segment, which a restart deletes | A new format of segment | Earlier logs open unchanged, and the index's form can change at any time |
| The index is on disk | A cache in memory | At 500,000 changes a second, 30 s of indexes are about 400 MB. A crowd spreads out, and each miss would read 8 MiB again |
| Segments are indexed as they end, once the node has had a narrow feed | Always; or only on demand | Nodes without narrow feeds pay nothing. On demand alone, a single narrow reader would still read everything |
| One list by key serves partitions too | A second list by hash | A partition goes through 40 bytes for each change in place of 640, and any count of partitions works |
| Entries have a fixed size, and their key's hash | Varints, in 25 bytes. That was our first version | Decoding and hashing cost 85 ns for each entry and partition, on a busy machine |
| A reader joins the router before it has caught up | When it reaches the end | A thousand readers cannot all read faster than the log is written, so none might ever reach the end |
| A cursor measures its own share of the log | Guess from its keys | `prefix=load/` is often all the data, and then refs and indexes are pure cost |

Feeds in key order use the index but not the router, since they follow the arrivals.
