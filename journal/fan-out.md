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

## What it gained

These are three alternating runs of `go test ./internal/lab/fanout -bench .` on a machine with 32 cores, with a capture node of eight, three stores and the readers all on it.
Values are of 100 B to 8 kB, about 650 B on average, and tenants are uneven. *Before* lacks the router, the index and the pacing of quiet feeds, so the gains are of the three together.

| | Before | After |
|---|---|---|
| Capture's cores with 1,000 narrow readers, at 2,000 commits a second | 3.2 to 3.4 | 0.98 to 1.02 |
| Another reader's p99 beside them, against 5.1 to 5.4 ms alone | 23 to 26 ms | 15.9 to 16.3 ms, and see below |
| 1,000 readers go back 12 s, which is 230 MiB: time until all are back | Over 15 s | 1.3 to 1.5 s |
| Another reader's p99 meanwhile | 4.6 to 5.4 s | 50 to 61 ms |
| 5 million changes a second of 100 B, to 1,000 readers: p99, and cores | 81 to 173 ms, 6.9 to 7.4 | 46 to 54 ms, 5.0 to 5.3 |
| The same offer with the larger values: changes delivered a second | 1.03 to 1.17 million | 0.94 to 1.18 million |
| Capture's µs for each change of a backlog, in 1, 16 and 64 partitions | 1.1, 8.6 and 37.5 | 1.1, 4.5 and 6.5 |
| So each partition from 16 to 64 costs | 0.60 µs | 0.04 µs |

The benchmarks of partitions and of going back ran side by side.

**Five million large changes a second are missed by far.** That is 3.3 GB a second. A batch costs about 50 µs, spread over gRPC, the socket and the history, and each byte is copied three times.
Once the readers fall behind, each wants a tenth of the log, which is over 2,048 changes of a segment, so we believe that they read whole frames as before. We have not profiled that state.
Readers of the same keys could share one encoded message.

**The first partitions cost more than the later ones,** since each change is then a read of its own, at about 3 µs.

**A wrong guess about the 16 ms.** We blamed the thousand feeds' timers, which had all begun together, and spread them. Then we saw that each narrow feed counted as a reader of whole frames for its first
two seconds, and that a thousand of those make the seals rest for 12.5 ms.
Both are mended, but we have not measured again, so the target of twice the lag alone is not shown to be met.
