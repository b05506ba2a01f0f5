# Load moves replicas

## The problem

A new table took 4,000 commits a second on 12 stores. It was split by load into five ranges, and all five stayed on the three stores that had its first range. Nine stores served nothing.
Replicas were balanced only by count and bytes, and a hot store could only pass a lead to one of the same range's followers.
`status` also showed 0 requests a second under full load: a range reports nothing below 20 a second, and at 150,000 ranges the mean is 3.3.

## The design

Each store has two heats: the requests that it *leads*, and those that it *carries*, which are those of all its replicas. Only the second shows the fault above once the leads have been spread, and only a move changes it.

- A store is hot above 1.5 times the mean of either. That leaves room for the reports, which may be a quarter out, below the goal of twice the mean.
- Every task of a hot store must lower `Σ led² + Σ carried²/3` by a margin. A lead is passed first, since that copies nothing. A move waits until the store has been hot for five seconds.
- The tasks that even out counts may not take a store above 1.25 times the mean, unless that lowers the same sum. The gap between 1.25 and 1.5 is what keeps the two kinds of task from undoing each other.
- A range is split when it alone is half of what its hot leader may have. With only `--max-range-rate` (2,500), a range could be several times the mean and stay whole.
- A new leader reports no rate for up to two seconds. The planner remembers the rate of a range that it has just moved, or the receiver would look idle and be sent the next one too.
- Stores report their own total, and the part of it that no range reports. Without that part, the mean at the reference load is 0, and any range with 625 requests a second would be hot.

## Numbers

`TestAHotTableSpreadsWithinTwoMinutesAndPlacementComesToRest` runs the real planner against stores that report as real ones do: every two seconds, with Poisson noise, and only changes of a quarter. Ranges have 600 MB, and move at 128 MiB/s.

| Load | Stores | Within twice the mean after | At rest after | Moves | Leads passed | Splits |
|---|---|---|---|---|---|---|
| One range turns to 8,000 requests/s, the rest idle | 12 | 58 s | 71 s | 13 | 14 | 10 |
| One range turns to 30,000, over 1,250 on each store | 48 | 75 s | 95 s | 51 | 86 | 30 |
| All ranges of one copyset turn to 400 each | 48 | 55 s | 96 s | 144 | 122 | 0 |
| Every range by Zipf's law, 60,000 in all | 48 | 63 s | 141 s | 150 | 213 | 15 |
| One range of 150,000 turns to 100,000 (`-full-size`) | 396 | 114 s | 142 s | 274 | 183 | 132 |

At first every split by load waited ten seconds. The rows then took 68, 100, 55, 58 and 147 s, so the last missed the two minutes. A range with twice `--max-range-rate` now waits five.
The model lets a store serve any rate. A real one saturates, and then shows less load than it is offered.

On real processes (12 stores, 1,000 commits a second, `--max-range-rate 500`), the table was on 9 stores after 80 s, where it had been on 3.

## What it costs, and what was not chosen

- **A floor.** A store under a quarter of `--max-range-rate` is never hot, however idle the others are. Without it, every small cluster with one busy table would be cut into dozens of ranges, and more commits would span several. So "twice the mean" holds only above 625 requests a second. Three stores keep the old floor, since each has every range anyway.
- **Moving one half after each split by load** was the first sketch. It needs no measure of heat, but it does nothing for ranges that turn hot without a split, as in the third row, and it copies data even when the store is not busy. It was not built.
- **Reads count as carried,** though followers do nothing for them. A table that is only read is thus spread by moves where leads would partly do.
- **Each doubling takes 5 to 15 s,** to believe that a range is hot and to measure the halves. A table that needs over about 150 ranges at once takes longer than two minutes. Splitting in four would halve that, but the store's 64 samples are too few to choose three keys.

## A range that cannot be split

Only the oracle sees a split fail, and any control node answers `status`. We first meant to infer it from a hot range that had not changed for 30 s, but that names every table for its first ten seconds of heat.
So the store says it: at each walk it tries to halve the samples of its busiest range, and reports a range for which that has failed three times running, and whether one key was the cause.
