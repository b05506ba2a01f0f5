# A replay whose cost follows the changes

**Problem.** Ten minutes of Harborline's feed are 42 GB, twice the default `--disk`, so a consumer that stalls for that long
reads from the stores. At 144 stores it read at 0.6 times the live rate, and would never have caught up. There were three causes.

1. A slice is what capture can sort in memory, about 10 MB or 140 ms of that feed. Each was a scan of every range.
2. Each scan read the whole index of every range that had been written: 9 MB and about 16 ms for 600 MB. Data blocks say
   [when their versions were written](catch-up.md), but an index block gave only its least and greatest time, which match any window.
3. A scan asked 16 stores at a time, so 400 stores took 25 rounds.

## Decision

**Index blocks have runs of time too,** up to 256. The encoding and the filter are those of data blocks.
Noting a block of 30 versions now takes 5.3 µs instead of 1.0, if no two
versions share a tick. That is paid in flushes and compactions, and not on the store's loop.

**A reader that is far behind reads a long stretch once, into a *spool*:** sorted runs on capture's disk, which its slices are
then merged from while the next spool fills. Each spool is four times the last, up to half of the spools' free disk, which
comes to about 30 s of Harborline's feed. [We had ruled that out](replay-from-stores.md), because this path must work when `--disk` is what ran out. But the
log is only a cache, and can make way. And a spool is optional: if there is no room, if it overflows or is damaged, or if it
takes over a second to fill, the slice comes from the stores as before.

**A spool's scan asks up to 512 stores at once.** Sixteen calls are of the usual size, and the rest of 64 KiB.

**Readers of the same keys share their spools.** The stores read the same blocks for any partition, so the eight partitions of one stalled
consumer cost eight scans of the gap. A spool now holds every partition of the node's shard, and a reader joins one that covers its position.
The price is that a lone partition is sent the whole shard. Readers of different prefixes do not share, because a range without a quorum must hold only those
who want its keys. While its spool fills, a reader asks the stores for only 50 ms each second: whole slices for every waiting reader would compete with that very spool.

**A block's runs are listed newest first.** Decoding them from the oldest was 43% of a cold scan's CPU. Side by side, a pass over 30 s of 1,200 MB from the kernel's
cache went from 18 to 20 ms to 8 to 9. Tables from before this are read correctly, but unfiltered until they are compacted. Index blocks of 8 or
4 KiB instead of 32 made no difference beyond the noise.

Not built:

- *Larger slices.* Thirty seconds are 2 GB of memory.
- *Writing the gap back into the log,* where readers could share it. The log only appends, and would need a second order of
  segments. Shared spools do the same for readers that are close together.
- *An index by time on the stores.* [It lost before](catch-up.md), as a second copy of the truth.

## The cost against the data held

`BenchmarkReplayAgainstTheDataHeld` reads the same 6.7 changes a second out of one, two and four ranges of 600 MB, all compacted into
one level, which is the worst case. A pass is one scan of every range. These are the means of five passes, from the kernel's cache and from the disk,
with Pebble's caches empty at first. The three sizes ran at once, on a shared 32-core machine at a load average of about 20, so the disk's times are noisy.

| A pass over | | 600 MB | 1,200 MB | 2,400 MB |
|---|---|---|---|---|
| 30 s, ten minutes ago | ms, cached / from disk | 10 / 49 | 9 / 95 | 8 / 43 |
| 30 s, two hours ago | | 8 / 52 | 7 / 78 | 13 / 51 |
| | MB read | 3.2 | 4.7 | 6.1 |
| 2 min, ten minutes ago | ms, cached / from disk | 19 / 115 | 27 / 240 | 38 / 130 |
| 2 min, two hours ago | | 17 / 120 | 29 / 171 | 34 / 136 |
| | MB read | 7.7 | 10 | 13 |

Four times the data costs at most twice as much: a change takes one data block, and at worst an index block of its own. Another run of the middle column took
47 to 54 and 130 to 133 ms from the disk. Before spools, 30 s of the feed were 214 passes of 140 ms, and cost **4.8, 6.6 and 11.7 s** of CPU at the three sizes.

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
188 times the middle column above, and a store gives such reads one core, or one read of its disk at a time. Each shard of capture scans the gap
for itself, and a spool of one shard in four covers two minutes. Before spools the estimate was 0.002 times the live rate.

| Where the blocks are | One shard, times the live rate | Four shards |
|---|---|---|
| In the kernel's cache | about 20 | about 6 |
| On this machine's disk, and the first shard leaves them in the cache for the others | | 2 to 3 |
| On this machine's disk, for every shard | 1.7 to 3.4 | **0.7 to 1.2** |

The changes of the last ten minutes are 630 MB on each store, and should mostly lie together in the upper levels and in the cache. A gap that
lies hours back would at worst have been read no faster than it grows, because a store read one block after another.
[It now reads eight ranges at once](bugs/an-old-gap-was-read-no-faster-than-it-grew.md), which should bring the last two rows close to the first. Capture's
disks must also write and read 350 MB/s between them for five times the live rate.

## Whole clusters

Each is one run on 32 cores that ran nothing else, with a clean history. They are shorter than the real thing. [The one stall of ten minutes](../docs/guarantees.md#what-each-failure-does) that we ran later tripled the others' lag.
The first two rows are from before spools were shared and runs were listed newest first.

| | Times the live rate | Others' p99 lag, ms: before, meanwhile | Commit p99, ms | Stores' cores | Largest store, MiB | Capture, MiB of 512 |
|---|---|---|---|---|---|---|
| `stall-ten-minutes --duration 150s --capture-disk 256MiB` | 13 | 67, 66 | 54, 52 | 15.2, 17.6 | 325, 516 | 234, 439 |
| `old-gap --duration 45s`: four stores of 8.3 GB | 18 | 223, 238 | 313, 258 | 6.5, 12.6 | 999, 991 | 315, 450 |

`old-gap` does not wait for hours. It writes two hours' worth of rows at random keys in four minutes, and then reads three million of the oldest.
The stores were still compacting those rows, at 500 to 670 MB/s, which is why commits were slow before the reading too.

A longer stall will be slower than the first row, if `--disk` is small. Nearly every block of recent data has some change of any ten seconds, so each
spool costs a pass over much of it, and a small disk makes for many spools.

On a busy machine and with few stores, where scans are cheap, spools had made short replays slower: 49 times the live rate became 31, and 57 became 46.

## The feed's other options

`feed-options` has eleven more readers on one capture node: `order=key`, HTTP, 64 prefixes and 8 partitions. They read live, then beside a snapshot, and
then all stall and catch up at once. Single runs as above, with clean histories.

| | 9 stores, 20,000 commits/s | 100 stores, 37,500 ranges, 3,000 commits/s¹ |
|---|---|---|
| Live p99 lag, ms: plain consumers; those with options | 84; 84 to 86 | 85; 83 to 86 |
| Plain consumers beside the snapshot | 77 | 114 |
| The snapshot | 161,000 rows/s | 1,750 nearly empty ranges a second |
| Seconds to catch up: partitions, `order=key`, HTTP, prefixes | 66, 66, 72, 27² | 10, 13, 23, 9 |
| … before spools were shared | 103, 122, 129, 81² | |
| Longest wait for a checkpoint, s | 1.7, and 11.3 before | 3.8 |
| Others' p99 lag, ms: before, meanwhile | **72, 186** (58, 97 before sharing) | **78, 269** |

¹ `--stores 100 --racks 13 --ranges 37500 --rate 3000 --held 2MB --capture-disk 192MiB --duration 150s`, on a machine that this nearly fills.
² After a stall of 180 s. The load ends 45 s after they wake, which flatters the longer times.

So no option costs anything live. What remains:

- **Eleven readers at once catch up at 3.1 to 3.4 times the live rate, and more than double the others' lag.** The stores' scans took 4.3 more cores, on a machine that the
  cluster shares. A smaller budget for scans would trade the one figure for the other, and was not measured. A first run with sharing was void: the machine's host was so
  contended that the load collapsed during the stall. With `--disk 256MiB`, which holds two or three spools, sharing gained nothing, in a run that was also overloaded.
- **A snapshot reads one large range at a time,** because it is in key order. At that rate, 30 TB take about a week. Read parts of the keys in parallel.
- **A feed that starts without a history first counts the few seconds before its start.** On 60 stores, fourteen of them began just after a bulk load that a `--disk` of
  32 MiB could not hold, and lagged by 15 to 19 s. We believe that each read those seconds from the stores, with no room for a spool, and a smaller trial bears that out.
  On four stores, fourteen feeds began just after 130 MiB had been loaded in 12 s. With that `--disk` they read 282 MiB from the stores, and had their first checkpoints after 1.1 to 2.1 s. With the default they read nothing, and took 0.2 s.
  So it is a case of [the cramped capture node](bugs/a-cramped-capture-node-keeps-its-readers-waiting.md), which is a known issue.
- **Capture needs its default memory at 37,500 ranges.** With `--memory 160MiB` it took 238, and readers waited up to 19 s for a checkpoint.
