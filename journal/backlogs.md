# A reader that the log no longer reaches

## The problem

At Harborline the default log holds 65 s. A consumer that stalls for ten minutes therefore catches up from the stores, and must do so at three times the live rate, which is 1.5 million changes a second.
From three stores a backlog flowed at 130,000 to 275,000 a second. An earlier profile had found no single hot spot.

## The roofline

A change has 660 B on average.

| Stage | The least that it can cost | What that allows |
|---|---|---|
| A store steps through Pebble, fetches the value and sends it | About 3 µs. Each store gives its scans one core | 1 million a second from three stores, and far more than is needed from 400 |
| Capture receives, writes and reads a spool, and sends: four copies by the kernel, and five of its own | About 2.5 µs, on several cores | |
| The reader's own goroutine hashes and copies each change | 0.4 µs | 2.5 million a second for one reader |
| The spool's disk | 660 B written, and read unless it is still cached | 1.5 million a second for each GB a second |
| A previous value | One seek in each level, about 5 µs in memory and a read of the disk otherwise | 600,000 a second from three stores |

So with three stores the stores are the limit, and with 400 it is capture. A spool must be full before it can be read, so a short backlog also pays for reading its last spool after the stores have finished.

## What was wrong

**Memory, in many small places.** A store grew a new buffer for each lane of each call, joined those by appending, and had gRPC copy the result. Capture copied it twice in decoding and once more into a run, and cleared 54 MB for each slice. Fresh memory costs a page fault for every six changes.
Lanes now read into pooled buffers, answers are neither copied to be sent nor to be decoded, a run is sorted where the answers lie, and slices are reused.

**One goroutine sorted and wrote every run,** at 1.6 µs a change. It walked each run twice more to find the records, with a miss of the cache for each. Records are now listed as they arrive, and three files are written side by side.

**Every partition merged the whole spool.** That was the real fault of the design, and no benchmark of one reader could show it. Sixteen partitions paid sixteen times for reading, checking and merging. A spool now has a *bin* for each partition.

**A group was worse.** Each worker asked the stores for all the group's keys until its slices had grown, and then merged everything. Bins by slot are not enough, because a worker's history has the sum of all the group's changes.

| Option | Why not |
|---|---|
| Sums for 1,024 cells of time, with checkpoints only between cells | A worker that begins or loses its slice within a cell must go to the stores |
| End a slice before any transaction that does not fit a batch | A bulk load would cost each worker a scan of every range for each transaction |
| **List each change's timestamp and digest beside the bins** | Chosen. A worker reads 16 bytes for each of the others' changes, and has the exact sum at any timestamp |

A batch that ends inside a transaction counts all of that transaction at once, and the cursor remembers so in case it must go on from the stores.
With bins alone, sixteen workers still had the stores scan 6.4 times the gap, and got 66,000 changes a second on a busy machine. Joining a spool as early as partitions do made that 1.3 times and 486,000.

**Previous values came in batches of 512 KiB.** Among 400 stores that is two keys for each call. A batch now grows with the node's memory, to 3.4 MiB at 2 GiB. This has not been measured among many stores.

## Not done

- **Previous values from the scan itself.** The version before a change is next to it, but a scan passes over old blocks. So each key's first change still needs a seek, and only hot keys would gain.
- **More than one core for a store's scans.** Ten stores on one machine would each take their share, from the writers.

## Figures

Each row has three alternating runs on 32 cores of an AMD EPYC, in thousands of changes a second. All the changes above were measured together.

**Capture alone,** on eight cores, reads 3 million changes from 400 stores that cost nothing (`BenchmarkAGapOfManyStores`). A cluster was being loaded on the same machine meanwhile. No socket is in this path, and the spools stay in the page cache.

| | Before | After | Times that the gap was scanned, after |
|---|---|---|---|
| One reader | 419, 785, 856 | 1,515, 1,538, 1,504 | 1.0 |
| 16 partitions | Under 375, three times | 746, 1,144, 1,831 | 3.0, 2.0, 1.0 |
| A group of 16 | Under 375, three times | 1,156, 749, 790 | 1.2, 2.1, 2.1 |

The readers of one spool drift apart, and the first to leave a spool deletes it if the others have not yet come to it. That is the likely cause of the repeated scans.

**Three real stores** have just been written to for 18 s as fast as they would go (`BenchmarkABacklogFromTheStores`). That makes 1.2 million changes, of keys that are written about twice each. **Both goals are missed.**

| | Before | After | Goal |
|---|---|---|---|
| Beyond the log | 212, 213, 228 | 199, 239, 228 | 700 |
| The stores' µs for each change, with their compactions | 10.3, 9.9, 8.9 | 10.9, 9.0, 9.5 | |
| Capture's µs | 6.4, 5.4, 5.3 | 5.1, 4.5, 4.7 | |
| With previous values | 29, 33, 39 | 38, 42, 42 | 400 |
| The stores' µs for each | 119, 112, 98 | 98, 86, 92 | |
| Beyond the log, while writers go on at 32,000 a second | 191, 176, 200 | 197, 221, 204 | |
| A live reader's p99 meanwhile, in ms | 13.5, 13.2, 11.6 | 11.8, 9.9, 11.8 | |
| Capture's peak, in MiB of its 2,048 | 1,489, 1,555, 1,495 | 1,489, 1,654, 1,678 | |

So the savings in the stores' memory, which took a scan from about 10 to 6.5 µs on stores that had been restarted, do not show here. The guess that memory was their main cost was wrong for this case.
A previous value costs 90 µs and not the roofline's 5. [An earlier run](previous-values.md) found the same, and put it down to the 24 layers of level 0. With a third as many changes, all of new keys and under ten seconds old, it was 10 to 19 µs, and 180,000 to 314,000 a second. No profile of the slow case has been taken.
