# Reading a gap from the stores

**Problem.** The stores give history by key, and the feed wants it by time, with checkpoints on the way. How much a
stretch of time holds is unknown: a reader may start at 0, and one timestamp may hold gigabytes.

**Decision.** A cursor scans one slice of time into a *picker*, which keeps the earliest so many bytes of what it is
offered and says how far they are complete. A slice that holds too much is thus a shorter slice, not a failure. A scan
that overshoots fourfold starts again, up to where the picker had got. Spilling slices to disk was ruled out, because
this path must work when `--disk` is what ran out. ([Long replays](long-replays.md) now use the disk, where it has room.)

Inside a transaction larger than a slice, time cannot narrow the scan, and picking alone would be quadratic. One pass
samples its keys, and the later slices are spans between samples. A test holds that to five times the transaction.

**What failed.** The first slice covered the whole gap, to save scans on small histories, and readers queued first come,
first served. See [the bug](bugs/stalled-crowd-starved-a-replay.md). A slice now starts at 50 ms and 1/64 of the largest
size, and grows as it is read.

**Measured** with 3 stores, on a 32-core machine at a load average of 100 to 240:

| | Changes a second | |
|---|---|---|
| A new node, 720,000 changes of 250 bytes in 300 ranges, idle stores | 148,000 to 236,000 | equal to the stores' audit; 1.04 to 1.08 bytes scanned for each delivered |
| The same from timestamp 0 | 153,000 to 210,000 | |
| The same while 1,000 stalled feeds each fetch their first slices | 32,000 | 418 MiB resident |
| `--disk 4MiB`, 591,500 small changes, 10,000 a second still being written | 401,000 | commit p99 36 ms, against 41 ms before; 91 MiB resident of 128 |

Those were measured with one slice at a time. A reader that has earned the largest slices now has two fetched at once;
see [stalls](stalls.md) for that, and for 150 million changes.
