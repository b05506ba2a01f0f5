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

- **Previous values from the scan itself.** We thought that only hot keys would gain, since a scan passes over old blocks. [That was wrong](#profiles-and-a-second-try).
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
A previous value costs 90 µs and not the roofline's 5. [An earlier run](previous-values.md) found the same, and put it down to the 24 layers of level 0. With a third as many changes, all of new keys and under ten seconds old, it was 10 to 19 µs, and 180,000 to 314,000 a second.

## Profiles, and a second try

**It is no regression.** The 85,000 previous values a second of an earlier report came from 400,000 changes on seven cores. On this benchmark, in turn with the build above, `c8955f36` read 20,000, 50,000 and 40,000 previous values a second, and 219,000, 215,000 and 208,000 changes beyond the log.

**The roofline above was wrong about previous values.** A lookup that misses Pebble's cache reads 8 KiB, clears fresh memory for it, checks it and unpacks it. That is about 20 µs with only two layers, before any seek in level 0.
So one core cannot give 133,000 a second by lookups, however they are tuned. The keys must share their blocks, and a batch of 5,000 among a million versions shares none.

These costs are of one engine with 1.2 million such changes, in single runs on a busy machine. [The program](backlogs-many-layers.patch) is kept. The engine had two layers for the first figures of the first row, and five for all the others.

| One change at a time | µs for each value, before | After |
|---|---|---|
| A key counts as a miss only for its time off the core. Opening an iterator, or a collection, had set off 32 more lanes | 47 to 58, against 24 to 26 with no lanes | 21 to 34, against 18 to 31 |
| A lookup passes over the tables that are newer than its changes | Not told apart from the noise, with three layers | |
| **A scan gives the previous values,** over a quarter of the data | 18 to 31 | 4.4 to 8.8 |
| The same over a twentieth | 18 to 31 | 9 to 11 |

The scan has a second iterator, which walks from one change to the next where they are close, and otherwise searches as a lookup does. Its records go through slices and spools of their own.

| Option | Why not |
|---|---|
| Put the previous value into the spool's record of the change | It would not serve changes that are still in the log, and every filter would have to keep two things in step |
| Larger lookups | To share blocks they would need 100,000 keys, in memory, for each feed |
| More than one core for a store's scans | It would multiply both rates, but the manual promises one core, so that commits stay quick |
| **A second cursor, whose records are matched by timestamp and key** | Chosen. Any record may be missing, as in the log of previous values, and a lookup then gets it |

**A wrong guess.** At first a feed went on with lookups whenever the scan had kept it waiting for a second, since the scan was ten times as fast and would overtake. It gave 37,000, 148,000 and 49,000 a second.
A store serves calls in turn, and by our estimate a lookup's call took ten times as long as a scan's. So the scan got a tenth of the time. Now the two never run side by side.

These are three alternating runs of `BenchmarkABacklogFromTheStores` on 32 quiet cores, with all the changes of this section and the next together. Rates are in thousands of changes a second.
Each backlog was held to the stores' audit, and each previous value to the change before it. **Both goals are still missed.**

| | Before (`f024a890`) | After (`e1a59950`) | Goal |
|---|---|---|---|
| With previous values | 27, 35, 38 | 115, 113, 94 | 400 |
| The stores' µs for each | 130, 106, 97 | 25, 23, 32 | |
| Beyond the log | 219, 234, 246 | 244, 229, 230 | 700 |
| The same amid writes | 175, 209, 206 | 193, 220, 209 | |
| A live reader's p99 meanwhile, in ms | 15.3, 10.3, 10.6 | 12.2, 10.8, 10.5 | |
| Capture's peak, in MiB of its 2,048 | 1,698, 1,701, 1,719 | 1,457, 1,471, 1,430 | |

A previous value still costs the stores three to five times what one scan does. These runs were not traced. In earlier ones, the first changes had mostly replaced nothing, so the slices that followed were made too wide, were cut short and were scanned again.
The backlog is also so short that the first lookups and slices take a quarter of its time.

**Why the plain backlog is still missed.** A trace showed 0.7 s for the first four slices, 1.0 s for a spool of 190 MB, 3.4 s for one of 590 MB, and 0.85 s to read that. The stores' one core is the limit while a spool fills.
In a profile a change took 6.7 µs of it: 46% to fetch values that are kept apart, and 35% to step through blocks, which each of about eight scans reads again. Pebble keeps only five files of values open for an iterator, and these lay in about forty.
The goal allows 4.3 µs, and a single scan of an idle engine took 2 to 3.

## Among 400 stores

On separate machines a stalled consumer [never caught up](bugs/a-backlog-among-400-stores-never-caught-up.md), for reasons that three stores cannot show. With those fixed, the limit should be the stores' one core.
Each shard scans for itself, and a scan reads every block that has any change of its time. So the longer a spool is, the less each second of it costs, and capture's `--disk` sets that length: about 4 s for each GiB, at this load.

`BenchmarkOneStoresShareOfAStall` has one real store with 375 led ranges and ten minutes of changes. One shard of six reads from nine minutes back. Each figure is the mean of three scans, on a busy machine.

| A scan of | Calls | CPU, ms | Six shards then go so many times the live rate | The same for previous values |
|---|---|---|---|---|
| 50 ms | 1 | 31 | 0.27 | 0.25 |
| 2 s, which is a full slice | 3 | 47 | 7.1 | 5.8 |
| 12 s | 12 | 262 | 7.6 | 7.2 |
| 60 s | 58 | 439 | 23 | 20 |

A feed that needs both scans gets about half of that, and so does a store with fewer than four cores. The store held nothing older, and all was in the page cache.

One machine does not reproduce the failure. With 48 stores, 18,000 ranges and two shards, a stall of 66 s was caught up at 8.2 times the live rate before these fixes, and at 12.5 after.
Those are single runs, and the host took much of the CPU in both. The other consumer's p99 went from 29 to 33 ms in the first, and from 21 to 110 in the second.

```sh
rangefeed bench --scenario stall-ten-minutes --duration 66s --stores 48 --racks 6 --ranges 18000 --rate 10000 --shards 2 --captures 4 --consumers 2 --capture-memory 256MiB --capture-disk 96MiB
```
