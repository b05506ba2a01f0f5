# A starved store is full even when it only refuses

**The problem.** With twelve stores to a core, the checkpoint gets 3 to 20 s old, where promise 12 allows 2. [Pushing less](starved-stores-push-the-most.md) did not cure that.

**The design that we set out to build** was one account in each store. The store charges each lock until it is gone, and admits only what it can end within half a second at its measured speed.
When it is full it serves whoever holds least, and may abort the undecided transactions of whoever holds most. A brake takes no lock while a push has waited too long.

**The result.** We kept nothing. Before building the measurement of speed, we set its outcome by hand: a fixed bound on each store's open transactions, from 16 to 160. No bound kept the promise, and neither did a brake that let almost nothing commit.
So a measured bound cannot keep it alone. The account may still be right for a crowd of connections and for the largest transactions, which we did not run. We did not build eviction.

## How we measured

Every run is this command, on a fresh machine with 32 cores that ran four variants side by side and rotated their cores. The writers use TiKV's Go client. No run reported a wrong history.

```sh
surge -cores 0-1/2/3-6 -writers 4 -stores 24 -ranges 240 -phases 3s=1000,12s=8000,5s=1000
```

[The patch](a-store-that-only-refuses.patch) has the script and these switches, which act at any load. It is not fit to merge. The third and fourth sets also logged every call of pushes, in every variant.

| Switch | What it does |
|---|---|
| `open`N, `share`M | A store is crowded at N open transactions and not 4,096, and each writer may then open M and not 64. This stands for the account |
| `brake`N | A store takes no two-phase lock, and reports a delay, while its slowest recent call of pushes took over N ms |
| `floor` | The oracle may go down to 200 timestamps a second, and not 1,000 |
| `crowd16` | A refusal is held longer for every 16 that the store holds, and not every 512. So refused writers come back later |
| `slack`N | Refusals gather for N ms, and not 10 |
| `life400` | The age of a push is always a second |
| `ration99` | Calls of pushes are not rationed |
| `pace100` | A client's socket that was empty is next read at a multiple of 100 ms |

## The numbers

The first run of each set was usually the worst, for every variant in it. Compare only within a set.

| Stores | Variant | The checkpoint's greatest age in each run, s | Commits a second in the surge | Afterwards, of 1,000 |
|---|---|---|---|---|
| 30 | The present build | 15.0, 9.1, 9.4, 7.4, 11.6, 7.8 | 119 to 475 | 646 to 960 |
| | `open32,share2` | 8.5, 7.3, 5.2 | 13 to 38 | 71 to 82 |
| | `open96,share4,floor` | 11.4, 8.8, 6.0 | 31 to 72 | 92 to 173 |
| | `open32,share2,floor` | 5.7, 6.4, 7.2 | 8 to 40 | 45 to 106 |
| | `open16,share1,floor` | 4.7, 5.8, 4.1 | 14 to 21 | 40 to 53 |
| | `brake200,floor` | 4.8, 2.6, 2.2 | 8 to 13 | 18 to 50 |
| | `open32,share2,brake200,floor` | 2.4, 2.8, 2.4 | 6 to 17 | 21 to 31 |
| 30 | The present build | 18.8, 13.6, 9.1, 6.6, 5.1 | 61 to 328 | 462 to 1,005 |
| | `crowd16,slack500` | 15.1, 15.0, 8.6, 7.8 | **255 to 937** | 507 to 790 |
| | `crowd16,floor,life400` | 6.1, 6.1, 5.8, 7.0 | 455 to 592 | 368 to 666 |
| | That and `slack500` | 15.5, 7.4, 4.8, 6.5 | 342 to 625 | 322 to 636 |
| | That, `slack500` and `open160,share16` | 7.8, 4.4, 7.2 | 407 to 549 | 484 to 562 |
| | That, `slack500` and `brake450` | 6.0, 2.7, 4.4, 5.0 | 54 to 385 | 149 to 431 |
| 27 | The present build | 16.3, 6.9, 4.3, 6.2, 4.2, 4.2 | 187 to 395 | 803 to 1,196 |
| | `ration99` | 17.4, 6.7, 9.7, 6.9, 9.7, 4.9 | 75 to 383 | 627 to 932 |
| | `ration99,crowd16,floor` | 9.7, 6.2, 4.2, 2.9, 8.9, 3.5 | 322 to 670 | 225 to 707 |
| | `crowd16,floor,life400` | 6.6, 4.6, 3.9, 4.1, 4.7, 2.6 | 461 to 748 | 419 to 672 |
| 24 | The present build | 9.6, 6.9, 5.9, 6.4, 5.4, 4.0 | 71 to 360 | 559 to 959 |
| | `ration99,crowd16,floor` | 7.8, 8.2, 4.2, 3.0, 3.7, 3.9 | 219 to 600 | 226 to 598 |
| | That and `pace100,slack300` | 7.3, 4.9, 3.7, 3.5, 3.0, 5.1 | 195 to 634 | 408 to 774 |
| | `crowd16,floor,life400,brake450,slack300` | **4.1, 3.4, 4.0, 3.0, 2.8, 3.0** | 122 to 495 | 152 to 536 |

The last row halves the age and commits more in the surge. But it carries only about half as much afterwards, and so mostly misses the demand that half of the last phase commits.

## What we learnt

- **Refusing fills the cores.** With `brake200,floor`, at most three transactions committed in the seventh second of the surge. The stores still used 1.75 to 1.95 of their two cores, for about 20,000 refusals and 2,500 to 4,500 pushes, and the checkpoint was 1.7 to 2.0 s old.
  In two profiles the loop had 21 and 23% of the stores' CPU, and system calls 20 and 26%.
- **A bound in each store wastes what the others admit.** It cut commits to about a tenth, since one refused key ends a transaction that has locks elsewhere. [The oracle sheds](shedding.md) for the same reason.
- **Holding refusals longer is the one clear gain.** With the longer slack it more than doubled the commits in a surge. The constant 512 suits a store with a core of its own. It did nothing for the age by itself.
- **Every step is slow.** In the present build a tick of 20 ms took 66 to 103 ms at the median, and 0.5 to 1.2 s once in a hundred. A call of pushes took 130 to 206 ms, and 0.7 to 1.6 s. The checkpoint follows the worst of several such steps on all stores.
- **Once locks are few, they are not the cause.** In the present build capture mostly blamed a lock. In the best runs of the other variants it mostly said that watermarks "move, but arrive late", and no lock was over 2.5 s behind for long.
  Control, capture and the checker share one core in this test, and used 0.5 to 0.9 of it. We did not find out on which side the watermarks wait.
- **The first three seconds often break the promise already,** at 1,000 a second. All variants had 1.6 to 3.0 s there. We guess that the cost of opening all connections at once is to blame.
- **The writers' four cores are full too,** so they are slow to commit what they have locked.

**Our wrong guesses.** We thought that the ration of calls starved old locks, since a store's clock moves by at most 100 ms in a tick. Without it, calls only got slower and elections more frequent. We also expected much from reading clients less often, and it gave nothing that six runs could show.

## What to do next

1. Find where a watermark waits between a starved store's loop and capture's frontier. That sets a floor of 2 to 3 s here, whatever is admitted.
2. Make the hold of a refusal follow how late the store's ticks are, so that nothing changes on a store with its own cores. Shorten it again when the surge ends: the long holds are our guess for the slow recovery.
3. Lower the oracle's floor in the same way, and report the brake to the oracle only, so that all stores refuse the same transactions.
4. Build the account for the crowd and for the largest transactions only, and judge it on those rows of `lab/surge`.
