# Locks, storms and lost racks under load

The designs are in [locks](locks.md), [split-and-merge](split-and-merge.md) and [support](support.md), and stalled consumers in
[stalls](stalls.md). All three mechanisms were in the first version that worked, so there is no figure from before them. "Before" is
each run's own calm window. Every run is at the reference load on 32 cores, and every history was clean.

| Scenario | Lag p99 before, ms | Lag p99 / most during, ms | Commit p99 before / during, ms | The machine |
|---|---|---|---|---|
| locks, 25 s, at `924699b` | 122 | 312 / 358 | 67 / 59 | nothing else |
| locks, 40 s | 78 | 320 / 411 | 47 / 80 | some other work |
| split storm, at `0e2a986` | 49 | 75 / 508 | 36 / 52 | nothing else |
| split storm | 237 | 1,144 / 1,736 | 179 / 1,851 | compiling beside it |
| rack and oracle silent | 83 | 601 / 1,232 | 109 / 775 | some other work |
| … then re-replication | | 328 / 725 | 316 | |
| rack silent | 86 | 862 / 1,057 | 60 / 607 | nothing else |
| … then re-replication | | 1,426 / 2,358 | 24,639 | other work from 105 s |

**Locks cost what the design says.** Median lag is about 250 ms while old locks exist: a primary is raised every 200 ms, and asked
about every 50. Raising more often would turn more commits back.

**Splits cost little while there are cores to spare.** 5,000 splits, 500 merges and 100 moves in a minute led to four catch-up scans and
19% more store CPU. The slow run shows how little room one machine leaves at this load.

**A lost rack costs about a second:** 500 ms of silence, 3,100 elections, and catch-ups that mostly need no read.

**The last row is a collapse.** Six stores were doing the work of nine when other work took some cores, and the cluster never
recovered: it committed 9,600 a second of 20,000 to the end of the run. Stores were pushing every transaction that had waited 400 ms.
[locks](locks.md) has the change that this led to.

**Run again after that change** (`7da9030`, once, with nothing else on the machine), the rack's loss had lag under 1 s after 1.4 s, and
re-replication carried the whole load at a p99 lag of 203 ms. The rack's *return* was the worst part: 673 elections, a lag of up to
972 ms, commit p99 at 4.8 s, and 17,950 commits a second of 20,000 over its 30 s. [failover](failover.md) has why, and what was changed.

## The plots

`rangefeed bench --plot` drew these at the reference load, on a 32-core machine that had some other work.
They and the figures beside them are of code from before `3b47792`, unless it says otherwise.

![Lag with a long transaction, orphans and abandoned secondaries](../docs/images/locks.svg)

`rangefeed bench --scenario locks --duration 40s`: p99 lag was 121 ms and the greatest 318, with commit p99 at 44 ms.

![Lag during 5,000 splits a minute](../docs/images/splits.svg)

`rangefeed bench --scenario splits`, one run on 32 cores: p99 lag was 49 ms before the storm and 75 ms in it. With other work on the
same cores it was 1.1 s.

![Lag when a rack with 3,100 leaders and the oracle goes silent](../docs/images/rack-loss.svg)

`rangefeed bench --scenario rack-loss-oracle`: lag peaked at 744 ms. Its p99 was 126 ms through re-replication, which took 58 s, and
249 ms after the rack's return. A return can cost far more: in the worst of three runs of `rack-loss`, p99 lag was 1.5 s.

A slow store behind a delay of 300 ms cost 460 to 630 ms of lag on one machine. With one host of four stores in 36 delayed by 2 s, the checkpoint was never more than 711 ms old.

![Lag while one consumer stalls for 500 seconds](../docs/images/stall.svg)

This is `rangefeed bench --scenario stall-small-disk` on a shared 32-core machine, with its data in memory. The consumer
woke to 149 million changes and read them from the stores at 5.6 times the live rate, with capture at 422 MiB of its 512.
The hump at 420 s came with a rise in the machine's other load. [stalls](stalls.md) has all figures, and the misses.

At the reference load, a stall of 150 s was made up at 13 times the live rate, and an old gap on four stores of 8 GB was read at 18 times (13 at `e01bc32`), at no cost to the others' lag beyond 7%.
Eleven readers at once managed 3 times, and more than doubled it. For 400 stores of 225 GB we [estimate](long-replays.md) 6 times from memory, and
0.7 to 3 times for a gap that has to come from their disks. On 100 stores on separate machines (`100-stores-stall.txt`), a stall of 150 s was made up at 6.7 times the live rate, and the others' lag did not rise. The estimate has not been checked, and nor has `stall-full-stores` been run at its full length.

`stall-ten-minutes` has, once. The consumer woke to 24 million changes and caught up at 10.7 times the live rate. **But the others paid:** their p99 lag rose from 63 to 206 ms and commit p99 from 49 to 139, where we aim
for 25% at most. The stores took five more cores, and the largest went from 341 to 552 MiB.
