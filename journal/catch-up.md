# How a catch-up finds what was missed

## The problem

When a leader changes, the new one must send what was committed in the gap. Ranges are 600 MB at Harborline, so
reading them through would cost 1.8 TB for a rack's leaders. The same scan serves a consumer that has fallen
off capture's log, which asks for one slice of time after another, hours in the past.

## Candidates

1. **Interval.** Pebble's stock block property: each block's least and greatest timestamp.
2. **Index.** A store-wide list of keys in commit order, followed by a lookup of each. It got every advantage
   that we could think of: one pair per group of writes, sorted lookups through one iterator, and the interval
   filter as well.
3. **Runs.** Our own block property: up to N runs of 256 ms ticks in which the block has a version. This one
   was not in the plan. It came from asking what the interval does with a window that does not end now.

Commit `59abb78` has all three, behind one benchmark.

## Measurements

Two ranges of 600 MB, with 250-byte values that do not compress. The rows were written over a month and then
updated at random for four hours: the *typical* range at Harborline's mean of 3.3 changes a second, the *busy*
one at 100. The index also had the rest of the store's 3,750 changes a second. Everything was then compacted
into one level, and before each read Pebble was reopened and its files were dropped from the page cache.

MB read from the files:

| Range, window | Changes | Interval | Index | 8 runs | **32 runs** |
|---|---|---|---|---|---|
| typical, last 3 s | 10 | 0.30 | 0.44 | 0.38 | **0.45** |
| typical, last 10 min | 2,000 | 18 | 46 | 20 | **25** |
| typical, one minute two hours ago | 200 | 172 | 6.3 | 5.9 | **10.5** |
| busy, last 3 s | 300 | 4.6 | 4.6 | 6.2 | **8.3** |
| busy, last 10 min | 60,000 | 340 | 368 | 342 | **345** |
| busy, one minute two hours ago | 6,000 | 599 | 53 | 480 | **55** |

The same, in milliseconds (mean of three, on a shared 32-core machine that others were loading, so trust only
large ratios):

| Range, window | Interval | Index | 8 runs | **32 runs** |
|---|---|---|---|---|
| typical, last 3 s | 9 | 35 | 10 | **42** |
| typical, last 10 min | 588 | 940 | 765 | **484** |
| typical, one minute two hours ago | 1,169 | 109 | 100 | **109** |
| busy, last 3 s | 109 | 118 | 120 | **99** |
| busy, last 10 min | 1,404 | 1,952 | 1,188 | **1,273** |
| busy, one minute two hours ago | 3,220 | 1,457 | 1,464 | **971** |

For a gap that ends now, all of them read about one 8 KB block per change, plus index blocks. That is the floor
once a change lies among cold neighbours, and 60,000 scattered changes simply touch over half the blocks. About
28 MB of the index's 46 is other ranges' entries, which a store would read once for all the ranges it leads.

**What a write pays.** We wrote ten minutes of a store's changes (2.25 million, over 1,125 ranges) and took the
process's CPU time, with flushes and compactions. Per write, over three runs or more: interval 10.7–15.4 µs, index
9.7–15.4, 32 runs 9.2–11.3. The differences are below the noise of that machine. Alone, the runs cost 1.4 µs
for a block of 30 versions, or 47 ns per version each time it is compacted. On disk they add 1.0% (1,211 MB
against 1,199). The index added 43 MB for the 2.5 million changes of the two windows and the 1.5 million of
the two ranges, and would grow with the retention.

## Decision

**32 runs.** The interval is as good for failover, but a compacted block with one old and one new version
matches every window between them. Each slice of a replay would read from a quarter to all of the store, which makes a
replay quadratic. The index cures that and so do the runs, to within a factor of two of each other. But the
index is a second copy of the truth: a Raft snapshot would have to rebuild it, and collection and removed
replicas would have to trim it, and a mistake in any of them loses a change silently. The runs are derived by
Pebble from the block itself, and no other code knows of them.

**No tail in memory.** After the ten minutes of writes above, with the files as they lay, reading the last
three seconds of 375 ranges took 5–8 ms in all and read 0.01–0.4 MB. The memtable and the newest tables already
are that tail, on followers too. Noticing that the old leader is dead takes far longer.

## What went wrong on the way

- The first runs kept the *widest* gaps. Those are between month-old rows, which nobody scans: with 16 runs the
  typical range's minute in the past still read 103 MB. Weighing a gap by its width over its age brought that to
  5.9 MB with only 8.
- The first index looked keys up without the time filter, and read 43–50 MB for the failover above, from every
  level. That was unfair to it. With the filter it read under 0.1 MB, in 19–28 ms.

## What remains

A slice in the past read all the range's index blocks, about 1.5% of its bytes, until [those got runs too](long-replays.md). A block of small values
with more than 32 recent ticks is recorded loosely. Many short slices over large, cold ranges are therefore
slower than a few long ones.

To repeat the chosen column: `go test ./internal/store/scan -run - -bench . -benchtime 3x`.
