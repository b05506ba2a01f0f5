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

They have yet to be taken on a quiet machine.
