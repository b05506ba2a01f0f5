# When the log of decisions is on

**Problem.** The log had to earn the default. It keeps slow stores from delaying the checkpoint, but every commit waits for it, and it was [too slow at size](the-logs-queue.md).

**Decision.** Control switches it on from 32 stores and off below 24, unless an operator has chosen a mode.

## Real machines

Stalls on one machine had shown a hundredfold gain, but shared machines are [slow rather than stalled](where-the-time-goes.md). So we ran `deploy/bench-hosts.sh` on 26 shared VMs, with the log on and off in turn.
Each store was offered 625 commits a second, three stores shared six cores, and each control node had four. The steady time was 30 s with 48 stores, and 20 s with 12.

| Stores | Log | Stolen from the stores, median / most | Commit timestamp to checkpoint, p50 / p99 | A commit in the store, p50 / p99 | A batch is durable after | Cores: stores, control, capture |
|---|---|---|---|---|---|---|
| 48 | Off | 25 / 66% | 145 / 701 ms | 78 / 400 ms | | 26.2, 1.3, 1.1 |
| 48 | Off | 13 / 54% | 132 / 419 | 54 / 354 | | 26.5, 1.8, 1.2 |
| 48 | On | 11 / 64% | **18 / 70** | 93 / 434 | 14 ms, with 40 to 50% stolen from control | 27.1, 1.6, 1.7 |
| 48 | On | 12 / 61% | **2 / 103** | 73 / 477 | 4.3 | 26.4, 1.9, 1.7 |
| 12 | Off | 25 / 63% | 67 / 183 | 36 / 214 | | 6.4, 1.3, 0.7 |
| 12 | On | 19 / 46% | **2 / 20** | 39 / 232 | 5.5 | 6.8, 1.7, 1.2 |

All of the load was carried, and the join never differed from the stores.

**These are the nodes' own histograms, and not the benchmark's figures.** The host with the summaries had more files than could be fetched, and we had given the machines back before we saw that.
So the histories' verdicts are lost too. The lag is that of the worse capture node, counts from the commit timestamp, and includes the difference between two machines' clocks.
Only the first run with the log on was seen as the benchmark printed it: a commit took 111 / 356 ms, start to checkpoint 112 / 360 ms, and the checkpoint was never older than 137 ms.

## One machine

| [48 stores on 32 cores](the-join.md), off and then on, median of three | Lag p99, ms | Commit p99 | Start to checkpoint p99 |
|---|---|---|---|
| The oracle's zone is frozen | 847, 65 | 876, 698 | 1,071, 712 |
| Calm again after that | 29, 7.6 | 56, 60 | 69, 57 |
| A rack is frozen | 612, 13 | 691, 737 | 753, 737 |
| A store is frozen | 439, 19 | 194, 211 | 562, 222 |

With nine quiet stores, an earlier build was level from start to checkpoint, at 26 ms, and took 12% more CPU.

## Options

| Option | Why or why not |
|---|---|
| Off until asked for | Forty-eight stores on shared machines then miss the 250 ms, and their operator must find the switch |
| Always on | A few quiet stores gain nothing, and pay 12% more CPU. Their commits would also come to depend on control's disks |
| On when the checkpoint is late | That is what matters, but it would switch amid a fault. A cluster would also behave differently from one hour to the next |
| **On by the number of stores** | Chosen. It is predictable, and each size always runs one way |

Twelve stores on shared machines already gain, but meet the 250 ms without the log. Forty-eight do not. We took 32, above which a store's fences come only with the beats, so that even quiet machines gain.
Nothing between 12 and 48 was measured.

**What it costs.** A commit's median rose by 3 to 19 ms, and its p99 by 8 to 35%, where the aim was 15%. Two runs of each cannot tell that from the machines' own changes. Capture takes half as much CPU again.
It has since [run on 400 real stores](where-the-time-goes.md#the-full-size-again), where no node found a difference.
