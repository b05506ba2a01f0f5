# Collection follows the garbage

## The problem

One write made a range due, and a sweep read all of it, values included. Stores of 5.6 GB that replicated 1 MB/s read 30 MB/s and wrote 19.
Nothing was saved, so a restart began at the first key. Once a third of a store's size had been collected, all of it was compacted.

## What was chosen

- **Only keys that have changed.** A version becomes garbage when a later one passes the horizon. So a sweep walks the versions between the last horizon and this one,
  which the blocks' times find, and looks beneath each of their keys, which the blocks' filters make free for an insert. It fetches no value that is kept apart.
- **Wait until it pays.** That alone costs a block of 8 KB for each hidden row of 300 bytes, which by arithmetic is 14 bytes read for each one replicated when half are updates.
  Waiting until a fifth of the range has been written bounds it at five. A range is swept anyway when its writes have stopped, after one more retention,
  or at the old pace if it is under 16 MiB or its disk is short of room.
- **Save the progress** in the replica's record, when a sweep ends. It travels with snapshots. A record of an older build has none, and gets one whole sweep.
- **Compact only ranges that have shrunk** by a third. Bytes written afterwards count against that, since writes make Pebble compact by itself.
  A store that finds its disk full still compacts everything, once in the life of its process, because nothing records where earlier deletions lie.
- **Measure a split's parts first,** before any further sweep of a large range, and save the result at once.

Dropping garbage inside compactions would cost no reads at all, but Pebble has no compaction filter.

## Measured so far

One run of `aged --held 1.1GB --only previous,collecting --duration 250s` had three cores, which it used up, and left the stores no page cache at all.
While collecting, a store wrote 9.6 bytes and read 18.5 for each one replicated, against 7.0 and 6.8 before. The p99 lag rose from 100 to 402 ms.
It freed only 0.04 bytes for each, where about 0.5 became garbage. By arithmetic, the first sweeps fell due only in the last minute, so this run does not tell whether they keep up.
If they do not, the first suspect is that the sweeper rests for four times as long as it has worked, and counts waiting for the disk as work.
A whole cycle at the default size takes about ten minutes, so it needs `--only collecting --duration 30m`.
