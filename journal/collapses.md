# Why 400 stores collapsed

**Problem.** 400 stores carried 97% of 250,000 commits a second. Then a rack was lost while a control node was away, and they fell to 56,000 and kept falling. Nobody knew why.

**Our wrong guess** was the rack. We suspected repair first, and then elections that feed on themselves.

## How we knew

Two runs of the same build, on 400 stores and 150,000 ranges on shared machines, had the same faults and differed in control's machines.

| | Control's machines were calm | Twelve busy loops ran on each one's eight cores |
|---|---|---|
| The oracle is frozen | Lag of 3 to 4 s, and then calm | The same. The loops began 7 s later |
| Before the rack is lost | All is carried | 70,000 commits a second |
| After the rack is killed | All is carried | About none, even after the loops had ended |

So the trigger is **an oracle that is short of cores**, and the rack only adds to its work. The second run's counters and profiles showed this chain:

1. The oracle needed about three cores, and got one and a half. Stores went on sending at their usual pace, so the votes that waited grew from 54,000 to 3.7 million. Nothing was shed, since no store was overloaded.
2. The oracle read the stores' reports so late that 367 seemed down. It made way for a node that was no better off, and there were five more changes.
3. Each change left every open commit in doubt. That was 1.5 million parts, and later 3.2 million.
4. To resolve those, all stores asked control where the other parts were. They gave up before the answers came, and asked again. Control spent 23% of its time decoding look-ups, 40% collecting garbage, 12% counting ranges, and **2.5% answering**.
5. Each store thought that it alone had lost the oracle, and handed over its leaders: 120,000 hand-overs.
6. Fences were rare, so every peer's echo seemed old. That made 3,000 to 4,800 elections a second, though stores suspected a peer only 2 to 7 times a second.
7. Parts that waited for their stamps were pushed as if they were old locks, 400 million times in all.

Steps 3 to 7 keep themselves going. That is why the cluster stayed down once the machines were free.

**Why 48 stores did not show it.** The oracle's messages grow with the stores, and were 92,000 a second. A store knows the routes of few of 150,000 ranges, so nearly every part in doubt needs a look-up. And control walked all ranges each second, under the lock that look-ups need.

## What we changed

Every link of the chain is cut, since any one of them could be the trigger another time. The gains are from tests of each part alone, or from the profile of the work that is gone.

| Link | Change | What it gains by itself |
|---|---|---|
| 1 | A store has about three messages of votes unanswered, so a slow oracle gets fewer and fuller ones. If even its quickest answers stay over two seconds, it sheds | See [the oracle alone](#the-oracle-alone) |
| 1 | Control reads its records from memory. Any read of etcd waits while its database is synced | The oracle no longer stands still for up to ten syncs a second |
| 1, 4 | Control lets 2 MiB of garbage gather for each store | Collection, assists and scavenging were 29% of a calm oracle. The cost is 800 MiB with 400 stores |
| 2 | While a control node is away, the oracle keeps its office through stalls of up to 3 s. No successor could be chosen without it anyway | Such a stall leaves nothing in doubt. A change left 157,000 parts, and made 1.8 million pushes |
| 2, 4 | Control counts by teams of three stores, and not by ranges | 3% of a calm oracle, and 12% more in the collapse |
| 4 | A store has one look-up under way, waits up to 10 s for it, and halves the next if it took over 250 ms | Control is asked no faster than it answers |
| 4 | A client asks for all stores' addresses once a second at most, and hedges less while all control nodes are slow | Each writer made 15 calls a second for each dead store, or about 10,000 a second in all |
| 5 | A store without fences hands over only if half of its peers have them | No hand-over in the test of an oracle that is slow for all |
| 6 | An echo must be late by the store's own clock too | No election in the test of rare fences |
| 6 | Elections for stalls have a budget, as described below | Without it, 19 of a test's 20 stalls brought elections |
| 7 | A part that waits for its stamp is not pushed by its own store | 7 to 10 million pushes a second. These were probably also the 4.6 pushes for each commit of a surge |

Repair was not in the chain. It now yields all the same: snapshots slow down while commits wait, and few moves begin while the oracle sheds. No run has yet shown what that gains, since the stores at size held almost no data.

**Telling a stall from a death.** Only time can. But a peer that returns soon after its leaders were deposed shows that the alarm was false. A store may have three false alarms, and one more every 5 s. Beyond that it waits a full second before any election.
The cost is that a real death amid many stalls is noticed after a second, and not after 200 to 500 ms.

## The oracle alone

`BenchmarkSequencedCommits` offers the oracle votes from 400 **simulated** stores for ten seconds. These are three runs on a quiet machine of 32 cores, with the log of decisions off. The rate includes the wait for the last stamp.

| Offered, and control's cores | Stamped a second | The oracle's cores | Stamp p50 / p99, ms |
|---|---|---|---|
| 250,000, on any | 249,000 | 4.0 to 4.5 | 33 to 35 / 66 to 71 |
| 250,000, with all three nodes on one core | 243,000 to 248,000 | 0.65 to 0.69 | 155 to 199 / 377 to 672 |
| 1,000,000, on any | 991,000 to 995,000 | 5.8 to 5.9 | 43 to 46 / 101 to 108 |
| 625,000 from 1,000 stores, on any | 615,000, 618,000, and 484,000 in a run that lost time to its host | 5.1 to 5.6 | 165 to 169 / 268 to 311, and 1,925 / 3,097 |
| *Before these changes:* 250,000, on any | 249,000 | 4.4 to 4.6 | 34 / 67 to 69 |
| *Before:* 250,000, on one core | 238,000, 239,000, and once some were never stamped | 0.65 to 0.67 | 455 to 643 / 774 to 1,597 |

On one core, the changes cut the median wait for a stamp to about a third. They hardly change the CPU. We did not offer the earlier code a million.

So the votes cost little, and the oracle takes whatever cores it finds to handle messages one by one. Giving it fewer threads, as [a calm store has](thrifty-stores.md), is the next thing to try for its CPU.

## The third run, and a cure that went too far

With these changes, the same starved machines and the same lost rack brought no runaway. Lag p99 was 2 s, with 6,215 elections in place of 123,000, and the history was clean. But only 46,000 commits a second were carried, while the stores stood idle.

The oracle then shed once its answers stayed over 300 ms. It stamped about 200,000 commits a second on 1.3 cores, until its answers were late for a second or two. Its limit then fell to the floor of 1,000, and grew by only a quarter each second. That happened three times in a minute.

| Cause | Change |
|---|---|
| The limiter expects to see its effect within 20 ms, and this delay shows it seconds later | The oracle's lateness counts only beyond two seconds, and never as more than 80 ms of queue. Writers now have [a window](the-writers-window.md), which holds them back long before that |
| The limiter takes its capacity for overrated if few timestamps are asked for. But a starved oracle gets its requests in bursts, and writers that are shed ask for less | It goes by half a second's requests, and only while nothing is shed |
| It grew only while no tokens were spare, and there are always some between bursts | It also grows while anything is shed |

`TestAShortDelayAmidBurstsCutsLittleAndNotForLong` shows the last two. The old limiter fell to 1,000 there, and was still at the floor three seconds later.

[A fourth run](where-the-time-goes.md) had these changes, a mended writer, and no log of decisions. It carried 179,000 a second through the starved oracle and the lost rack, with a lag p99 of 3.4 s, and 368,000 of one and a half times the load. It cannot say which change gained what.

## What failed

- **Taking turns at control before a look-up is decoded.** A sender that stalls in the middle of its request would hold the turn. Pacing in the stores needs no such queue.
- **Judging peers only since the store's own fences lapsed.** Stores still handed over, since a slow oracle's fences reach them at different times.
- **Shedding as soon as the oracle's answers stay over 300 ms.** See the third run, above. A slow link or disk makes them late too, and shedding does nothing for that.
- **A budget of keys a second for look-ups,** which we had before. It was right for a healthy control, and far too much for a starved one.

## Timestamps that ran ahead

In the first collapse, timestamps ran 8 s ahead of the clock. **We did not reproduce that.** We found one way for it: a starved node read its peers' hellos late, and took their old times for the present, which set its median clock back.
That is fixed. We do not know that it was the cause.

## What is open

- The oracle sheds by the delays that stores report, even if load is not their cause. Under injected stalls on 48 stores, its limit stayed at the floor.
- An oracle behind a slow link of its own stayed in office, and [feeds then nearly stopped](bugs/feeds-crawl-while-control-answers-slowly.md). Both have since been [cured](the-logs-queue.md#the-office-moves).
- The oracle's CPU has hardly fallen. It took 2.6 to 3.0 cores before, and about 2.7 in the third run. Collection fell from 29% of it to 12%, but the rest is spread thinly over some 90,000 messages a second.
