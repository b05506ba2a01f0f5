# Moving data

## The problem

Placement was tuned on empty ranges. Trials on stores that held five times their memory showed four faults.

- A store that was away for 60 s lost six of its ten replicas, since repair began after 20 s. A reboot of one of Harborline's would start to copy 675 GB.
- A wiped store was rebuilt at 52 MB/s. One range of 600 MB could be on its way to a store at a time. It was staged as one table, which often landed in level 0, and was then rewritten through every level.
- Filling one new store among 400 took 3,185 moves, where 1,000 were needed.
- Balance went by counts, so a small disk filled while others were empty, and [stayed full](bugs/added-stores-did-not-relieve-full-ones.md).

## When to repair

| Option | |
|---|---|
| Five minutes for every store | A small cluster would stay short of a replica for five minutes, to save a copy that takes seconds |
| A wait that grows with the store's bytes, from 20 s to five minutes | **Chosen.** It is a second for each 16 MiB. An explicit `--repair-after` is still exact |
| Repairing a down store's small ranges at once, and its large ones later | The plan of copysets has a store either in or out. Not built |

## Fewer moves

`TestFullStoresAreReplacedAndFilledWithFewNeedlessMoves` runs the real planner against **simulated** stores that move 100 MB/s each, with ranges of 600 MB.
It counts moves until ten minutes have passed without one. Times are until the old store is empty, or the new one has two thirds of a share. Those of lost stores include the wait, which was 20 s and is now five minutes.

| 64 stores of 150 replicas | Moves before | Now | Needed now | Time before | Now |
|---|---|---|---|---|---|
| A lost store | 209 | 148 | 148 | 4.5 min | 7.3 |
| A drained store | 203 | 148 | 148 | 3.8 | 2.2 |
| A lost rack | 1,484 | 1,355 | 1,200 | 16 | 12 |
| A wiped store, repaired and filled again | 585 | 286 | 288 | | |
| An added store | 497 | 154 | 131 | 56 | 11 |
| An added rack | 2,259 | 1,249 | 996 | 49 | 13 |

With `-full-size`, which is 400 stores of 1,125 replicas, a lost store took 1,120 moves and 19 minutes, and a lost rack 10,280 and 45.
An added store took 1,103 moves for 965 replicas, and 76 minutes. A rack of eight took 82 minutes, so they fill in parallel. The disk's limit for both is 75.

What the changes gained, in moves among 64 stores:

1. **No balance while any repair runs.** Before, it waited only for five seconds after one began, and a real move takes longer than that. With the wider margin below, that took a lost store from 209 moves to 148. We did not separate the two.
2. **Direct moves go first.** A range moves between copysets, so some moves carry one or two replicas along that did not need to go. We first allowed those whenever no direct move was running.
   That left an added store at 329 moves: on the first pass none was running yet, so carrying moves took all its slots, and kept them. Giving direct moves the first five seconds took it to 145, and from 27 minutes to 11.
3. **A margin of 10% for bytes.** A new store is filled by its eight or so donors, and a narrow margin then refills those from others. The price is that the new store stops near 87% of the mean.
   15% gave 127 moves for an added store, but 384 for a wiped one in place of 315, and left an added rack at 105 of 133.
4. **A new store may share a pair that is already in nine copysets,** and not only eight. An added rack went from 1,407 moves and 20 minutes to 1,249 and 13.

A store now has up to 2.5 GiB and four moves for balance under way, in place of 1 GiB and two.

## Bytes and free space

A store's load is its bytes, and 64 MiB more for each replica. So empty ranges are evened out by number as before, and full ones by size, under one rule that always ends.

We did not make shares proportional to disks from the start, because a store with twice the disk seldom has twice the cores. Space matters only from 60% of a store's capacity. [`space.go`](../internal/control/placement/space.go) has the argument that the two aims cannot chase each other.

A store's reported use lags its moves until it has compacted, so acting on it sheds too much. The planner predicts the use from the ranges' sizes instead, with a density that it lets rise only slowly.
Our first version took the density of an empty store to be zero. A range of 600 MB then went to a disk of 700 MB and back 83 times in one test.
Our second let it rise slowly whatever the cause. But a new replica reaches the directory before its store reports the bytes, so the density fell to almost nothing, and took minutes to recover.
A real disk of 200 MB filled in both of two runs, without one move. Now a rise is slow only as far as ranges that have lately left can explain it, and bytes that are yet to come count at least in full.

A full store gives up even its empty ranges, since each would refuse new values whenever another of its stores was down.

## Ingestion

A snapshot is staged as tables of 32 MiB, and Pebble's `IngestAndExcise` cuts the range's keys out of every level, so that they land in the last one.

**An excision ignores Pebble's snapshots.** A scan that began while the store had an older replica would have lost its keys midway, and given a short answer with no error.
So the engine first looks whether any open view has a key there, and if so ingests as before. `EventuallyFileOnlySnapshot` would protect views too, but pins whole files and memtables for each of them. We did not try it.

A sender's limit went from 64 to 128 MiB/s. A receiver now has one too, of 256 MiB/s, since several stores may send to it at once.
