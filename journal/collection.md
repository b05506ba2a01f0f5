# Collection follows the garbage

## The problem

One write made a range due, and a sweep read all of it, values included. Stores of 5.6 GB that replicated 1 MB/s read 30 MB/s and wrote 19.
Nothing was saved, so a restart began at the first key. Once a third of a store's size had been collected, all of it was compacted.

## What was chosen

- **Only keys that have changed.** A version becomes garbage when a later one passes the horizon. So a sweep walks the versions between the last horizon and this one,
  which the blocks' times find, and looks beneath each of their keys, which the blocks' filters make free for an insert. It fetches no value that is kept apart.
- **Wait until it pays.** That alone costs a block of 8 KB for each hidden row of 300 bytes, which by arithmetic is 14 bytes read for each one replicated when half are updates.
  Waiting until a fifth of the range had been written bounded it at five. It is [now a third](#at-the-default-size). A range is swept anyway when its writes have stopped, after one more retention,
  or at the old pace if it is under 16 MiB or its disk is short of room.
- **Save the progress** in the replica's record, when a sweep ends. It travels with snapshots. A record of an older build has none, and gets one whole sweep.
- **Compact only ranges that have shrunk** by a third. Bytes written afterwards count against that, since writes make Pebble compact by itself.
  A store that finds its disk full still compacts everything, because nothing records where earlier deletions lie.
  At first it did so only once in a process, so a disk that filled a second time kept its garbage. It now does so again if room has been ample in between.
- **Measure a split's parts first,** before any further sweep of a large range, and save the result at once.

Dropping garbage inside compactions would cost no reads at all, but Pebble has no compaction filter.

## Measured so far

One run of `aged --held 1.1GB --only previous,collecting --duration 250s` had three cores, which it used up, and left the stores no page cache at all.
While collecting, a store wrote 9.6 bytes and read 18.5 for each one replicated, against 7.0 and 6.8 before. The p99 lag rose from 100 to 402 ms.
It freed only 0.04 bytes for each, where about 0.5 became garbage. By arithmetic, the first sweeps fell due only in the last minute, so this run does not tell whether they keep up.

## Whole cycles

Smaller stores have shorter cycles. Their sweeps kept up, but cost far more than our limits of 13 bytes written and 15 read. We made three changes.

- **The sweeper rests only for its time on a core.** It used to rest four times as long as it had waited for the disk. By arithmetic a pass over 675 GB could then take five days,
  and now one. We had guessed that this held small stores back too, but the first row below shows that it did not.
- **Pebble no longer compacts for the density of deletions.** A sweep's deletions fill their own tables, and Pebble rewrote up to forty times their size to push them down.
  In the second row, that was 2,446 MB of the 4,342 that one store's compactions wrote. The price is that scans step over collected versions for longer.
- **Readahead stops at 256 KiB.** The machines' own was 8 MiB, and we infer that much of it was dropped unread. Bench drops the page cache four times a second, which is harsher than a kernel is.

Each row is **a single run** of `aged --only collecting`. The figures are bytes for each one replicated.

| `--held`, rate and seconds | Cores | Changes | Written | Read | Freed | Lag p99, ms |
|---|---|---|---|---|---|---|
| 400MB, 2,000, 200 | 4, shared | None, and a block cache of half the size | 18.4 | 37.8 | 0.58 | 65 |
| 900MB, 2,500, 420 | 32, shared with the last row | The first | 16.9 | 36.3 | 0.63 | 93 |
| 400MB, 2,000, 200 | 4, shared | All three | 9.8 | 14.2 | 0.65 | 53 |
| 2.7GB, 5,000, about 360 | 32, shared | All three | 7 to 15 | 4 to 17 | 0, rising to 1.1 | |

The first three histories were clean. The last run was cut short in its first pass, and its figures are one store's, by the minute.
The last two rows also had Pebble's compactions for reads turned off. The product left those on at first, since the second row had none.

What each change gains by itself is not known, nor what the shorter readahead costs snapshots and rebuilds. The runs that were to show that failed while loading, or were cut short.
A whole cycle at the default size takes about ten minutes, so it needs `--only collecting --duration 30m`.

## At the default size

The small trial had flattered us. Thirty minutes with stores of 600 MB, at 1,000 commits a second, wrote 12.4 bytes and read 18.6 for each one replicated.

On a quiet machine a store writes 8.1 to 8.5 before any compaction. By arithmetic, about 2.7 of those are the log, which has each value twice, and 1.4 are flushes.
The other 4 are the page that each sync writes again. So the goal of 8 could be met only by syncing less often, which would cost lag.

To study the rest, we drove one engine that was 16 times too small with the scenario's keys, values and sweeps: the equal of 2.7 GB, and then of 30 minutes' writes.
These are single runs. The figures are bytes flushed and compacted for each one replicated.

| Change | Written | |
|---|---|---|
| None | 9.9 and 10.3 | Sweeps read 5.8. A lookup passes 8.7 layers |
| **Memtables of 24 MiB, or 32,** in place of 16 | 8.2 and 7.1 | Chosen, by the size of the cache. 64 MiB gave 6.4 |
| A level 0 that is half as deep again, or twice as deep | 9.2 and 8.3 | Lookups pass 12 and 15 layers |
| A base level of 64, 128, 384 or 1,024 MiB, in place of 256 | 11.9, 11.5, 14.8 and 22.1 | We had guessed first that larger would be better, and then smaller |
| Levels that grow by 4 or 20, in place of 10 | 11.4 and 15.3 | |
| Other sizes of table, no compactions of several levels, no statistics of deletions, or fewer rewrites of values | 9.8 to 10.4 | |
| Values kept apart from 128 bytes | 6.9 | A full store [cannot have that many files](full-stores.md), and replays read twice as much |
| No marker beside a commit | 6.9 | Markers are needed. This shows what a smaller form could gain at the most |
| **A sweep once a third has been written** | 9.7 | Chosen. Sweeps read 2.1, or by arithmetic 3.5 in the long run, and the store is 6% larger |

With a short retention, a range now waits up to 30 minutes for that third, in place of ten. With the default of four hours, Harborline's ranges are swept by the clock long before either share is reached.

**Reads no longer set off compactions.** During a snapshot, stores wrote 17 to 22 bytes for each one replicated, against 8.5 before it.

With those three changes, [thirty minutes at the default size](past-runs.md#stores-that-hold-more-than-their-memory) met both limits on a shared machine. By estimate, a quiet one would write 14 to 15, which misses the limit.
No run of that size was made without the changes.

## Memory

With `--memory 256MiB` a store took 400 to 475 MiB. Its block cache and its recent changes can alone take 192 MiB, Go's collector needs half as much again as the live heap,
and the program's own 50 MiB were not counted. A store now refuses less than 512 MiB, and gives Go 64 MiB less than the flag. With 512 MiB, the second and third rows took at most 473.
