# Four copysets for a store

## The problem

In a large cluster a store sends a frame to nearly every peer in every turn, so its frames are peers times turns. On [400 stores](where-the-time-goes.md) each packet cost the machine about as much as the store's own work.
With eight copysets a store had 16 peers, and a commit took 3.5 frames.

## What was chosen

- **A store is planned into four copysets,** and so has 8 peers.
- **Copysets in use are kept, up to twelve as before.** An existing cluster therefore moves nothing, and gains nothing. Converting it would move half of its data.
- **A broken copyset gets four substitutes, and not two.** A lost store's replicas then still go to 16 stores, though only 8 send them.
- **An empty store borrows eight copysets,** so that it is filled from eight stores by single moves.

## What it gains

This is [the shape of 400 stores](the-plain-commit-call.md#what-it-gave) on 32 cores, with two runs each, in turn. The host took some time from the first.
The new build also had [the window for parts](room-for-parts.md), which that load does not fill.

| | Eight copysets | Four |
|---|---|---|
| The stores' µs for a commit | 788, 672 | 648, 630 |
| From send to checkpoint, median in ms | 109, 91 | 91, 91 |

So the gain is about 6%, as in an earlier trial, where frames fell from 3.5 to 1.5 for each commit and packets from 10.9 to 8.0.

Half as many sets of stores hold a whole range, so two or three failures at once are half as likely to cost some range its quorum. Such a loss then takes twice as many ranges.

## What it costs

This is the planner's model, with 400 stores, 150,000 ranges of 600 MB, and 100 MB/s for each store: `go test ./internal/control/placement -run FullStoresAre -full-size -v`. It is deterministic, and each case has one victim.
A lost store's time includes five minutes of waiting for it. An added store counts as done once it is two thirds full.

| Time, and moves for each replica that had to move | Eight copysets | Four |
|---|---|---|
| A lost store | 19 min; 1.00 | **26 min;** 1.00 |
| A drained store | 13 min; 1.00 | **22 min;** 1.00 |
| A lost rack of eight | 44 min; 1.13 | 46 min; 1.10 |
| A wiped store, until its successor is filled | 79 min; 0.97 | **132 min; 1.25** |
| An added store | 76 min; 1.14 | 75 min; 1.12 |
| An added rack | 82 min; 1.19 | 77 min; 1.14 |

Adding 16 empty stores to 88 took 9,800 moves, against about 7,200. A dead store's leaders also fall on 8 peers, which each get an eighth more.
**No real repair was timed, and 400 real stores have not run with it.**

## What was tried

These were early versions, in the same model.

| Copysets, substitutes | A lost store | A lost rack | Peers |
|---|---|---|---|
| 8, 2 | 19 min | 44 min | 16 |
| 5, 3 | 24 min | 46 min | 10 |
| **4, 4** | 28 min | 44 min | 8 |
| 4, 2 | 33 min, with a third more moves | Not run to its end | 8 |

- **Changing only the constant made a new cluster uneven,** with 340 to 488 replicas. All other stores borrowed from the first range's copyset, which left its three stores in ten each. A store now lends itself to at most four more than it has in use.
- **We guessed that a wiped store's needless moves came from four substitutes,** and put its successor into every broken copyset first. That changed nothing. Over eight victims among 64 stores, the old plan made 0.97 to 1.65 moves for each replica, and the new one 1.03 to 1.28. So one victim says little.
