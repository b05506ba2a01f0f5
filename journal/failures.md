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
