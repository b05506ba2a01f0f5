# Thirty minutes on full stores

**Problem.** [The first run](past-runs.md#stores-that-hold-more-than-their-memory) of `bench --scenario aged --only collecting --duration 30m` failed 101,591 commits after minute 25, while its stores made only ten syncs a second.
We had blamed the shared disk. Only the summary was kept, so we could not tell a slow disk from a bug that comes with age.

We ran it twice more on four cores. A separate process synced a file on the same disk twenty times a second, and in the last run we profiled a store every two minutes.

| From minute | 0 | 5 | 10 | 15 | 20 | 25 |
|---|---|---|---|---|---|---|
| **Four stores,** `838b16ba`, while tests crowded the machine: cores used, of 4 | 3.4 | 3.3 | 3.5 | 3.7 | 3.8 | 3.9 |
| Lag p99, ms | 111 | 206 | 114 | 163 | 264 | 473 |
| Failed commits | 4,314 | 17,376 | 0 | 0 | 0 | **111,541** |
| A store's syncs a second | 102 | 92 | 157 | 90 | 59 | 49 |
| Largest store, MiB | 464 | 479 | 477 | 483 | 499 | 492 |
| **Three stores,** `2b6812a5`: cores used | 3.3 | 3.4 | 3.4 | 3.7 | 3.8 | 3.5 |
| Lag p99, ms | 16 | 22 | 25 | 65 | 57 | 27 |
| Failed commits | 0 | 0 | 0 | 0 | 0 | 0 |

**The second failure was not the disk.** The probe's median sync stayed under 2 ms through it, and its slowest took 84 ms. The cores were full. A pass of collection begins at about minute 16,
and in the profiles its sweep takes a fifth of a store's CPU. With four stores there was no room for that, so the median commit grew from 60 to 350 ms in twelve minutes, and the oracle then shed until the end.
Both histories were clean.

**Few syncs do not show a slow disk.** A store that is short of CPU takes longer turns, and syncs once in each. So the first run may well have lacked CPU too, since builds shared its cores. We cannot prove that.
The last run had the first one's flags, and did not fail.

**A wrong guess.** Two failures at the same minute suggested that the heap outgrows `--memory`, and that Go's collector then takes the cores. Its workers took about 1% or less in every profile that we read, and it ran no more often at the end than at the start.

Four stores have not run for 30 minutes with cores to spare.

## A build with cgo takes twice the memory

By mistake, one run on 32 cores used plain `go build`. Its stores had `--memory 512MiB`, and grew from 783 to 1,112 MiB in four minutes.
With cgo, Pebble takes its cache and memtables from C, where Go's limit does not count them. We infer that this is the cause. The documented builds for Linux turn cgo off, and such a build then took 468 to 524 MiB.
The run with cgo also had a busy host. Its snapshot read 66 MB/s for each store, its replay ran at 2.9 times the live rate, and its worst window had a lag p99 of 24 ms. Its backup and restore were as fast as the later ones.
