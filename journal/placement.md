# Placement

**Problem.** Keep 375,000 ranges whole, on three racks and evenly spread, with few peers for each store, and get
150,000 of them there in a minute or two.

## Copysets

| Option | |
|---|---|
| Triples as a function of the list of stores | Any change of stores changes them all. Not built |
| No plan, but a cap on each store's peers | Once all are at the cap, a new store can join nothing. Not built |
| A plan, derived from the copysets in use and topped up | **Chosen.** Nothing to store, and repair, draining and racks are one rule: move what is off the plan |

What the pure simulation in `placement_test.go` changed, with 96 stores in 12 racks and 12,000 ranges:

| | First version | Now | By |
|---|---|---|---|
| Replicas a store after a scatter | 328-421 | 370-420 | using each copyset once, rather than always the emptiest |
| Moves to even that out | 631 | 100 | the same |
| Moves after losing a rack of about 3,000 replicas | 6,208 | 3,882 | two substitutes for each broken copyset, and no balancing during repair |
| Moves to fill 16 empty stores, which need about 5,500 | 8,743 | 7,196 | not looked into |

Deriving the plan has a price, paid in [this bug](bugs/control-restart-moved-every-range.md). A cluster that grows
past 25 stores also moves most ranges once, slowly, as it goes from every copyset to a planned few.

## Scatter

Moving one range to a new copyset is ten steps and three snapshots. A split of 256 keys is one step. So a scatter
moves a few hundred empty chunks and splits them where they land, and it moves them in levels of 16 so that no one
store sends all the snapshots. Moving each range was not tried. The price is that neighbouring ranges share three
stores, about 20 of them in a scatter of 5,000. From 16 stores up a chunk is now four ranges: see [scale](scale.md).

On a shared 32-core machine, at a load average over 100:

| | Time | Replicas, leaders and peers a store |
|---|---|---|
| 5,000 ranges, 9 real stores, three runs | 2.3, 2.1, 1.7 s | 1,660-1,678, 553-559 |
| 150,000 ranges, 400 **simulated** stores, two runs | 39, 47 s | 1,097-1,154, 369-379, 10-18 |
| 375,000 ranges, 1,000 **simulated** stores, two runs | 214, 142 s | 1,119-1,134, 373-376, 10-18 |

A simulated store takes 10 ms for each step and sends no snapshot, so real ones will be slower. With either number
of them, a lost rack of 8 was repaired 24 to 25 s after it died, of which 20 s is `--repair-after`.

Single-key splits, one after another on the same range of nine real, idle stores, ran at 10,800 and 13,700 a minute.

## Requests go to the oracle's node

Any node could send steps, since stores refuse stale ones. But the planner would then take an operator's learner
for a leftover and remove it. So other nodes forward, and one planner knows all that is under way.

## More moves at once in a scatter, which did not help

**Problem.** Making 150,000 ranges on 400 stores took 124, 139 and 200 s in three runs.

**Our wrong guess** was that a move waits idly between its steps. On one machine, the median steps took 6 ms to add a learner, 14 to enter the joint configuration, 9 to transfer the leader, 14 to leave, and 4 to remove a learner. Those are round trips and syncs.
So we guessed next that the time follows from the moves under way, of which there are 128 at any size.

| Option | |
|---|---|
| Chunks of eight ranges, and so half the moves | Not taken. Neighbours in a chunk share their stores, so a hot span would load them twice as much |
| Always one move for each store | Not taken. A move makes its six stores peers, and a crowded machine may then finish none |
| One for each store, while moves usually take under 750 ms | [Built](placement-crowd.patch), and taken out again. Its one run on 400 stores took 176 s |

Without it again, the next run took 102 to 124 s. The machines differ from run to run, so the patch may have done no harm. But nothing shows a gain.

**What to try next.** Those ranges are made by 15 requests of 10,000 keys, one after another. Each begins with one range, goes through three levels, and ends with its slowest move on the worst machine.
We suspect that these beginnings and ends take most of the time, but have not measured it. Fewer and larger requests would show that. Requests cannot simply overlap, since each plans without the others' moves.
