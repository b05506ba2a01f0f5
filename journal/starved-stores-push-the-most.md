# Starved stores push the most

**The problem.** With twelve stores to a core, the checkpoint gets 3 to 20 s old, where promise 12 allows 2. On a slow host the stores can collapse under a load that they otherwise carry, before any surge has begun.

**How to see it on any machine.** Give `lab/surge` 36 stores in place of 24, which stands for a host that is a third slower:

```sh
surge -cores 0-1/2/3-6 -writers 4 -stores 36 -ranges 240 -phases 3s=1000,12s=8000,5s=1000
```

## What we saw

One run of 24 stores on a crowded machine collapsed in its first second, at 1,000 offered a second. In its third second the stores had 74 entries, 17 commits and **14,003 pushes,** with full cores, empty queues and at most 212 locks each. They reported no delay, so nothing was shed.

- **The age of a push falls to its least when nothing commits.** It follows the lives of committed locks, and under five in a period count as none. So it read 60 ms amid the collapse, and the ration of calls, which is divided by that age, was at its largest.
- **The oracle's limiter sat on its floor** of 1,000 timestamps a second, which is about all that these stores can carry.
- The loop had only 31% of the stores' CPU. The rest was gRPC, system calls and the collector. So a speed that is measured within the loop's turns misses most of the cost.
- Capture blamed a lock, or a range without a confirmed leader. A run had 60 to 650 elections with no fault.

## What we tried

[The patch](starved-stores-push-the-most.patch) has a switch for each. These are greatest ages in seconds, with 36 stores, on a fresh machine with 32 cores that ran four variants at a time. Every history was clean.

| Variant | First set | Second set, with all four in every run | Commits, beside the present build's |
|---|---|---|---|
| The present build | 19.7, 12.9, 13.4 | 19.5, 18.9, 19.5, 13.4, 12.4, 6.5 | |
| The age is at least what three calls of pushes take | 16.6, 7.7, 17.6 | | The same |
| The age is always a second | 18.5, 15.9, 12.8 | | The same |
| A floor of 200 timestamps a second | 19.4, 10.4, 8.7 | | A fifth fewer |
| The age by calls, and that floor | 7.0, 5.5, 4.5 | 19.0, 9.3, 7.7, 9.1, 9.0, 9.1 | A tenth fewer |
| A call of pushes may take 5 s | | 18.8, 13.4, 17.7, 14.5, 11.1, 17.4 | The same |
| Those three together | | 12.9, 13.0, 11.7, 10.3, 7.2, 6.0 | A twentieth fewer |
| A least window of 6 entries, and not 32 | 8.6, 11.7, 8.4 | | Under half |
| That window, the age by calls and the floor | 5.5, 4.4, 5.2 | | A third |
| … and a ration that does not grow when ticks are late | 5.2, 5.5, 5.7 | | A third |

In the first set, the variants with the window or with both changes ran beside each other and not beside the present build, so they had an easier machine. The second set corrects for that.

**Our wrong guess** was that pushing less would end it. By itself it changed nothing, even with the greatest age. It helps only once the oracle may also admit less, and then takes the median from 16 s to 9. That is no cure, so we kept none of these.
