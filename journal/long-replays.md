# A replay whose cost follows the changes

**Problem.** Ten minutes of Harborline's feed are 42 GB, twice the default `--disk`, so a consumer that stalls for that long
reads from the stores. At 144 stores it read at 0.6 times the live rate, and would never have caught up. There were three causes.

1. A slice is what capture can sort in memory, about 10 MB or 140 ms of that feed. Each was a scan of every range.
2. Each scan read the whole index of every range that had been written: 9 MB and about 16 ms for 600 MB. Data blocks say
   [when their versions were written](catch-up.md), but an index block gave only its least and greatest time, which match any window.
3. A scan asked 16 stores at a time, so 400 stores took 25 rounds.

## Decision

**Index blocks have runs of time too,** up to 256. The encoding and the filter are those of data blocks, so tables from before
are read as they were, and gain when they are next compacted. Noting a block of 30 versions now takes 5.3 µs instead of 1.0, if no two
versions share a tick. That is paid in flushes and compactions, and not on the store's loop.

**A reader that is far behind reads a long stretch once, into a *spool*:** sorted runs on capture's disk, which its slices are
then merged from while the next spool fills. Each spool is four times the last, up to half of the spools' free disk, which
comes to about 30 s of Harborline's feed. [We had ruled that out](replay-from-stores.md), because this path must work when `--disk` is what ran out. But the
log is only a cache, and can make way. And a spool is optional: if there is no room, if it overflows or is damaged, or if it
takes over a second to fill, the slice comes from the stores as before.

**A spool's scan asks up to 512 stores at once.** Sixteen calls are of the usual size, and the rest of 64 KiB.

Not built:

- *Larger slices.* Thirty seconds are 2 GB of memory.
- *Writing the gap back into the log,* where readers could share it. The log only appends, and would need a second order of
  segments. As it is, two readers of the same gap each scan it, in turns.
- *An index by time on the stores.* [It lost before](catch-up.md), as a second copy of the truth.

## The cost against the data held

`BenchmarkReplayAgainstTheDataHeld` reads the same 6.7 changes a second out of one, two and four ranges of 600 MB, all compacted into
one level, which is the worst case. These are milliseconds of CPU for one pass over the ranges, the mean of ten, and in
brackets the MB that a first pass read with every cache empty. One run each, side by side, on a shared 32-core machine at a load average of 7 to 25.

| A pass over | | 600 MB | 1,200 MB | 2,400 MB |
|---|---|---|---|---|
| 140 ms, ten minutes ago | before | 23 (8.9) | 31 (17) | 55 (33) |
| | now | 1.0 (0.4) | 1.5 (0.6) | 2.6 (1.0) |
| 140 ms, two hours ago | before | 21 (8.9) | 34 (17) | 56 (34) |
| | now | 8.5 (3.2) | 5.2 (2.0) | 5.3 (1.8) |
| 30 s, ten minutes ago | before | 42 (11) | 45 (19) | 70 (35) |
| | now | 33 (6.6) | 35 (7.4) | 29 (8.4) |
| 30 s, two hours ago | before | 37 (11) | 51 (19) | 71 (36) |
| | now | 37 (6.7) | 31 (7.7) | 37 (8.7) |

So 30 s of the feed used to cost 214 passes of 140 ms: **4.8, 6.6 and 11.7 s** of CPU at the three sizes. It now costs one pass: **33, 35 and 29 ms**.

## Capture's part

`BenchmarkReplayOfTwoMinutesAtHarborline` replays 8.5 GB, at 250,000 changes for each second of the feed, from stores that cost nothing. It has
the default memory, and ran once at a load average of 45 to 60. The machine had the memory to keep the spools in its page cache.

| | Scans of the cluster | Times the live rate | CPU for a change | Most memory |
|---|---|---|---|---|
| No room for spools, which is as before | 869 | 9.8 | 0.9 µs | 399 MiB |
| The default `--disk` | 16 | 5.6 | 1.7 µs | 399 MiB |

At first a reader waited for its spool however long that took, and went 2.9 s without a checkpoint here. It now goes 1.2 s.

A spool nearly halves what one reader can get from one node, where scans are free. Shards read in parallel divide that work.

## An estimate for 225 GB on each of 400 stores

This is arithmetic, and was not measured. Such a store leads 375 ranges of 600 MB, with 3.3 changes a second each. That is
188 times the middle column above, and a store gives such reads one core.

| | A store's time for 30 s of the feed | Times the live rate |
|---|---|---|
| Before | 1,200 s, and only 16 or 32 stores worked at once | 0.002 |
| Now, from memory | 6 to 7 s | about 4.5 |
| Now, with every block read from this machine's disk | 17 to 19 s | about 1.7 |

So the consumer catches up, but **in the worst case not at five times the live rate**. A change among cold rows costs one index block and
one data block, read one after the other. The changes of the last minutes mostly lie together in the upper levels, and cost less. Capture's
disk must also write and read 350 MB/s for five times the live rate.

## Whole clusters

Each is one run on that shared machine, with a clean history. **None shows a gain, and the scenarios have not been run at full size.**

| `bench --captures 1 --scenario` | Load average | Times the live rate, before | Now |
|---|---|---|---|
| `stall-ten-minutes --rate 8000 --duration 120s --capture-disk 256MiB` | 45 to 80 | 49 | 31 |
| `stall-full-stores --held 1GB --ranges 5 --duration 100s --capture-memory 128MiB --capture-disk 40MiB` | 70 to 120 | 57 | 46 |
| `stall-new-capture --wide=false --rate 2000 --stores 24 --ranges 9000 --duration 90s --capture-memory 96MiB` | 260 to 320 | 2.1 | 2.5 |

In the first two, the stores were few and the stall's changes too young to lie among old rows. So scans were cheap, and the spool only added work.
In the third, the machine was so starved that live consumers lagged by 20 s, and checkpoints came up to 15 s apart. One try at the reference
load, at a load average of 80, collapsed before the stall began.

This is the first run as it is now. Capture's directory, sampled with `du`, reached 257 MiB.

| | Before | Stalled | The 30 s in which it caught up | After |
|---|---|---|---|---|
| The other consumers' p99 lag, ms | 54 | 66 | 80 | 82 |
| Commit p99, ms | 47 | 50 | 63 | 58 |
| Capture, MiB of 512 | 244 | 251 | 437 | 233 |

The goal is a rise of at most a quarter. The machine's own drift was larger than that, so this neither meets it nor shows a miss.
