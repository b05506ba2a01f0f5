# Where the time goes on 400 stores

**The questions, which only many machines can answer.** On 32 cores, 400 stores use the whole machine before they commit anything.

1. At 250,000 commits a second, how much of the lag is the usual store's, and how much is the last few stores'? Why are those last?
2. How long do nodes on shared machines really stall? The design of the log of decisions rests on a length that was fitted, and never measured.
3. What grows while a lost rack takes the cluster from 250,000 commits a second to 56,000? No run on one machine has shown that fall reliably.

**The answers.** Nine stores in ten are within 50 ms of the newest. The last is about 500 ms behind, and seconds at p99, because it is saturated for tens of seconds on a starved machine and keeps its leaders.
Stores hardly stall at all, which is not what we had assumed. And a lost rack does not collapse the cluster by itself: a slow machine under the oracle does.

## The runs

There were two runs of `deploy/bench-hosts.sh`, one after the other, of the build just after `27ce5810`, whose commit path is that of `c8955f36`. They had 400 stores, 150,000 ranges and 250,000 commits a second, which is the full size.
The 238 shared VMs had 1,134 cores: three stores on each machine of six cores, 80 generators, twelve capture nodes and nine readers. Every packet passed through a tunnel in user space, with a least round trip of 2 ms.
The stores' machines lost 10% of their time to other tenants at the median, 30% at the 90th percentile and 67% at the worst.

[The first run](runs/400-stores-calm-control.txt) had a clean history. [The second](runs/400-stores-starved-control.txt) ended in a collapse, so its history is checked in full only up to there.
[`readings.py`](runs/readings.py) makes the figures below from what each host wrote down.

## The table

These are the first run's 40 steady seconds. The second run's agree within a third.

| | The limit, and how we counted it | Typical | The slowest 1% |
|---|---|---|---|
| A commit | **11 ms:** four round trips of 2 ms (writer, followers, oracle, followers), and two syncs of 1.3 ms | 168 ms | 823 ms |
| From its answer to the checkpoint | **4 ms:** a round trip for the fence's quorum, and one way each to capture and to the reader | 888 ms | 2,463 ms |
| From its start to the checkpoint | **15 ms** | 1,100 ms | 2,698 ms |
| The stores' CPU for a commit | **210 µs:** an estimate, from 40 µs for the commit itself, 380 for each turn with its sync, 22 for each frame and 11 for each writer's message | 774 µs | |

Each lag includes up to 27 ms of doubt between clocks. A checkpoint is one phase that all stores must finish, so its long tail is this:

| Behind the newest store's watermark | Typical | The slowest 1% of moments |
|---|---|---|
| Half of the stores have finished | 2 ms | 117 ms |
| 90% have | 47 ms | 194 ms |
| The last one has | **483 ms** | **3,228 ms** |

So **nine tenths of the lag is the tail.** Up to the 90%, a watermark takes 40 ms, and nearly all of that is waiting:

| It waits for | The next fence | The oracle's stamps | A quorum | A lock | The way to capture |
|---|---|---|---|---|---|
| ms | 24 | 5.7 | 4.4 | 4.3 | 1.9 |

| % of the median machine's cores | Our processes | The kernel and the tunnel | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Stores | 24 | 23 | 3 | 10 | 39 |
| Capture | 20 | 24 | 0 | 10 | 51 |
| Generators | 21 | 28 | 0 | 7 | 42 |
| Control's busiest in each column | 34 | 23 | 0 | 30 | |

In one store's profile, 46% of its own CPU computes, 27% sends and receives, 15% is the engine and the log, and 12% is Go's scheduler and collector. Its disk syncs for 13% of the time.
We have not divided a commit's 168 ms among its steps, since nothing measures them at size. Our own pacing allows 20 ms for a vote's message and 25 for a stamp's, and each of up to eight turns takes 6.

## Why the last ones were last

**They were on slower machines, and they were saturated, not stalled.** The tenth of the stores with the most stolen time had 85% of the long waits, and 98% in the second run. They had no more work than the others, and no fault.

| | The median store | The store that held the checkpoint most |
|---|---|---|
| Its machine's stolen time | 10% | 67% |
| Changes a second | 1,291 | 1,129 |
| A sync | 1.3 ms | 15.5 ms |
| Syncs a second, which follow its turns | About 150 | 13 to 50 |
| How late it woke from a timer, on average | 0.6 ms | 8.1 ms |
| Requests that waited for admission | None | Up to 754 |

That store kept all its 381 leaders for 55 s before control called it slow. Another, on a machine that lost 57%, kept them for 160 s.

**Our wrong guess** was that machines stand still for 30 ms at the median and 300 at p99. Over all stores a timer was 8 ms late at p99, and 33 ms at p99.9. Stolen time comes in slices of a few milliseconds, and acts like a slower processor.
Stopping and continuing processes therefore imitates the wrong thing. It matters for the cure: a stall is over before anything can be moved, but a store that is slow for a minute can be relieved.
Control's nodes were late by 180 to 240 ms at p99.9, on calm machines too. We took that for their own doing, but it is [one or two samples](the-logs-queue.md#how-we-knew).

## Pushing it

| | Carried | Lag p99 |
|---|---|---|
| The oracle is frozen, with control's machines calm | All | 3.0 s |
| Then eight stores are killed and repaired, for 75 s | 99.8% | 4.1 s |
| One and a half times the load, for 30 s | 372,777 a second, of 375,000 | 6.3 s |
| The oracle is frozen, and twelve busy loops share each of control's machines | **70,000 a second, at once** | |
| Then eight stores are killed | **2,090 a second,** and nearly none after the first five seconds | Over a minute |

Earlier runs had fallen to 56,000 after the lost rack and to 57,000 in the surge. The same code carried both here, so neither is the cause. What those runs had, and the first of these lacked, was an oracle on a machine that was nearly full.
With the oracle starved, the 55 s after the rack had 123,000 elections, 120,000 hand-overs, 55 million refusals and 3,500 pushes for each commit. The stores used 0.88 cores each for next to no commits, against 0.48 for the full load.
Every answer to a slow oracle made more work, for it and for everybody.

## What follows

1. The collapse comes first: a slow oracle must slow the commits down, and nothing else.
2. The tail is next. Move leaders off a saturated store within a second or two, and let the log of decisions keep what is left from holding other transactions.
3. Only then do the chosen waits matter: 24 ms for a fence, and the pacing of votes and stamps.
4. Each packet costs the machine about as much as the store's own work, so fewer peers and frames would give the slow machines room too.

## After the first cures

**The further questions.** Do the cures for a slow oracle and for saturated stores hold at this size, and what do they cost there? Does the join agree with 400 stores, and what would it gain? Can a whole zone be lost?

We made three more runs of the same size. Each is a single run, on machines whose stolen time differs from minute to minute, so differences of less than a factor of two in lag mean nothing.

| Commits a second, and lag p50 / p99 in ms | Before (the second run above) | [The first cures](runs/400-stores-first-cures.txt), `a9f613f2` | [The second cures](runs/400-stores-second-cures.txt), `4f06a49e` | [The same with the log on](runs/400-stores-log-on.txt) |
|---|---|---|---|---|
| The log of decisions | Not built | In shadow, and then off | Off | On |
| Steady | All; 1,180 / 3,432 | 237,000; 14,974 / 17,959 | **All; 1,639 / 5,422,** and 435 / 1,636 in the next ten seconds | 232,000; 246 / 6,471 |
| A commit's p50 / p99 when steady | 217 / 825 | 357 / 2,723 | 212 / 1,363 | **1,013 / 5,461** |
| One and a half times the load | 373,000 | 186,000 | 369,000 | |
| A starved oracle and a lost rack | **2,090;** over a minute | 46,000; 605 / 1,960 | **179,000;** 741 / 3,366 | |
| History | Checked up to the collapse | Clean | Clean | Checked up to the last fault |
| Making the ranges | 124 s | 176 s | 124 s | 102 s |

**The collapse is cured, and the tail is not.** With the oracle starved the cluster now slows to 72% of the load, and its checkpoint stays within four seconds.

**The first cures made things worse, and only this size showed it.** The oracle shed for its own lateness, which took a load that could be carried down to a sixth. Control called 384 stores slow in three minutes, and the balancer gave them their leaders back, at 900 tasks a second.
On capture nodes, all streams queued for the join's one mutex. Every one of those changes had passed on 48 stores.

**Evacuation does not catch the tail.** In the run of the second cures the last store was still 558 ms behind at the median, against 45 ms for nine in ten. Half of the slow spells are over within five seconds, which is about what noticing one and moving 375 leaders take.
Our guess above, that moving leaders would be the cheap cure, was wrong.

**A commit spends half of its time between its lock and its stamp:** 89 ms on average, and then 23 ms to its answer. The first includes the wait for the transaction's other part.

**The log of decisions is right at this size, and too slow.** The join never differed from the stores, in shadow or on. But a batch took 134 ms on average to become durable while the oracle had a good machine.
The oracle then moved to a machine that lost 35% of its time, beside one that lost 50%, and a batch took 820 ms. Every commit waits for that, so the median rose to a second. The join waited for the log 88% of the time, and for parts 8%.
A sync takes these machines 1.3 ms and a round trip 2 ms, so that time is spent in queues. It was [the way out of the oracle's machine](the-logs-queue.md), behind the batches for capture.

**The loss of a zone is still untried at this size.** Each host asked by itself which zone had the oracle, and those that got no answer in time killed the wrong one. So 128 stores of one zone died, and 8 of another.
About 5,900 ranges had no quorum, and the checkpoint rightly stood still. All other ranges had leaders within five seconds, and 226,000 commits a second went on. One host now chooses the zone for all.

## A third of the size, with the log's queue cured

**The questions.** With [the queue in front of the log](the-logs-queue.md) gone and readers on two capture nodes, is the lag on real shared machines under 250 ms, also amid splits? Does it stay under a second through a lost oracle and rack, and through a lost zone?
One machine cannot say, since its stalls imitate the wrong thing. Our budget for machines allowed only 144 stores, at the full load for each store.

**The answers.** Nearly, and yes. The steady lag's p99 was 380 ms, all of it from one spell of four seconds. Splits, a lost oracle, a lost rack and a lost zone each stayed at or under 260 ms, and no five seconds after a fault carried less than 98% of the load.
**This is not the full size.** The last store of 400 is further behind than the last of 144, and the oracle has nearly three times the work there. With the log off, 144 stores had a p99 of 621 ms where 400 had seconds.

There were two runs of `9102b94f`, on 87 shared VMs with 432 cores, at 90,000 commits a second over 54,000 ranges. [The first](runs/144-stores-log-on.txt) had the log on. [The second](runs/144-stores-zone-lost.txt) had it off for 45 s, and then on.
Both histories were clean. The stores' machines lost 19% of their time at the median and 58% at the worst, which is twice as much at the median as in the runs above. Each lag includes up to 20 ms of doubt between clocks.

| p50 / p99, in ms | Lag | Commit | Start to checkpoint | Greatest age | Carried |
|---|---|---|---|---|---|
| The limit, counted as above | 2: with the log, one way each to capture and to the reader | 14: with a round trip and a sync for the log | 14 | | |
| Steady, log off | 186 / 621 | 98 / 318 | 302 / 771 | 922 | All |
| **Steady, log on** | **0 / 380** | 95 / 355 | 105 / 511 | 484 | All |
| 5,000 splits a minute | 4 / 101 | 85 / 281 | 93 / 292 | 174 | All |
| Long and orphaned two-phase locks | 900 / 1,741 | 99 / 353 | 1,015 / 1,869 | 1,565 | All |
| The oracle is frozen | 10 / 259 | 110 / 516 | 128 / 823 | 843 | 99.4% |
| Then a rack is killed | 5 / 50 | 153 / 447 | 160 / 463 | 394 | 99.5% |
| One and a half times the load | 22 / 772 | 129 / 580 | 177 / 922 | 853 | 99.6% of 135,000 |
| The oracle's zone is killed | 0 / 175 | 142 / 659 | 148 / 791 | 702 | 99.9% |

The stores' tail is still there, but the checkpoint no longer waits for it. These are the first run's steady seconds:

| Behind the newest watermark, in ms | Typical | The slowest 1% of moments |
|---|---|---|
| Half of the stores | 11 | 64 |
| 90% of them | 53 | 128 |
| The last one | 209 | 506 |
| The join, against the newest decision | 0 | 114 |

| % of the median machine's cores | Our processes | The kernel and the tunnel | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Stores | 24 | 19 | 4 | 19 | 35 |
| Capture | 24 | 27 | 0 | 19 | 32 |
| The oracle's machine | 24 | 21 | 1 | 7 at most | 53 |

**Why the last were last.** In 34 of the 40 steady seconds the lag's p99 was under 90 ms. In seconds 32 to 35 it was 340 to 455. Then the machines of both nodes of one shard lost about 40% of their time at once, and both joins waited for parts.
One of them stayed as slow for the next fifteen seconds, and that cost nothing, since the readers went by the other. So two nodes cover one slow machine, and the p99 is now set by how often both are slow.

**What stands in the way.**

1. The second stream, of parts, takes a capture machine from 60% idle to 30%, half of it in the kernel and the tunnel. One frame for both streams would give that back. Quieter machines for capture, or three nodes for a shard, would do too.
2. A commit takes 95 ms against a limit of 14, and that is now nearly all of the time from start to checkpoint. A part spends 47 ms between its lock and its stamp, and 27 from there to its answer. Most of that is the pacing that we chose, to save packets.
3. A two-phase lock still holds every reader for as long as its own leeway allows.

## The full size, with the log on

**The questions.** The log is the default from 32 stores, and has not run on 400 since its queue was removed. Does the oracle carry it there, and is the lag under 250 ms? Do a lost rack and a lost zone stay under a second?
Does a stalled consumer catch up from 400 stores, and what does that cost the others? A third of the size cannot say, since the oracle's work and the chance of a slow machine both grow with the cluster.

**The answers.** The oracle carries it, and a lost rack is harmless. The steady lag's p99 was 350 ms in one run and 216 in the other. The stalled consumer did not catch up, and the lag ran away eleven seconds after a zone was lost.

There were two runs of `f024a890`, on 238 shared VMs with 1,176 cores. [The first](runs/400-stores-log-relayed.txt) had a clean history of 114 million changes. [The second](runs/400-stores-zone-and-stall.txt) ended with the stalled consumer behind, so its check is incomplete.
The stores' machines lost 4% of their time at the median and 50% at the worst, and capture's 9% and 23%. Each lag includes up to 32 ms of doubt between clocks.

| p50 / p99, in ms | Lag | Commit | Start to checkpoint | Greatest age | Carried |
|---|---|---|---|---|---|
| Steady, the first run | 48 / **350** | 249 / 2,432 | 334 / 2,570 | 517 | 99.0% |
| Steady, the second | 33 / **216** | 288 / 732 | 339 / 794 | 592 | All |
| One and a half times the load | 775 / 2,938 | 333 / 3,255 | 1,189 / 3,971 | 3,191 | 360,000 a second |
| 5,000 splits a minute | 54 / 275 | 204 / 1,135 | 280 / 1,244 | 474 | All |
| Long and orphaned two-phase locks | 699 / 1,276 | 224 / 501 | 927 / 1,510 | 1,478 | 99.9% |
| The oracle is frozen, while those orphans remain | 458 / 1,471 | 204 / 984 | 629 / 2,412 | 1,911 | 99.8% |
| Then a rack is killed | 45 / **393** | 215 / 475 | 269 / 659 | 658 | 99.8% |
| A consumer stalls for a minute | 32 / 579 | 256 / 696 | 304 / 857 | 796 | 99.8% |
| The oracle's zone is killed | 4,048 / **10,468** | 378 / 1,815 | 4,542 / 10,804 | 10,288 | All |

Five things stood in the way.

1. **The oracle's machine could pass no more packets.** A batch took 80 ms to become durable, and a part 156 ms from its lock to its stamp. [Answers now come only with the beats](the-logs-queue.md#the-oracles-packets).
2. **The join gave up slow parts,** which caused the three seconds in the overload, and the last four after the zone. [It now keeps them](the-join.md#one-slow-part-kept-a-whole-frame).
3. **The zone left one node for a shard, and its machine then lost half of its time.** For the first eleven seconds the lag's p99 had been 50 to 400 ms. That machine could then send 25 to 33 MB/s, where its two readers needed 44. The other partitions' readers stayed within half a second. The guide now asks for a node of each shard in every zone.
4. **One writer's machine lost 41% of its time, and that writer collapsed.** Its commits took up to 44 s, which is the missing 1% and the commits' p99 of the first run.
5. **The stalled consumer read at 0.4 times the live rate,** with cores to spare everywhere. Its reader kept leaving one node for the other, and each began its replay again.

## The full size again

**The questions.** Do the five cures hold on 400 stores: is the steady lag under 250 ms, and does it stay under a second after a lost zone? Does a consumer that has stalled for ten minutes catch up at three times the live rate?

**The answers.** A lost zone and a lost rack now stay well under a second. The steady lag does not stay under 250 ms, and the catch-up reached twice the live rate.

There were two runs of `9d26b6bc`, on 253 shared VMs with 1,232 cores, in three zones and with three capture nodes for each shard. [The first](runs/400-stores-zone-lost.txt) had a clean history. [The second](runs/400-stores-ten-minute-stall.txt) checked 521 million changes and found no difference, but ended with the stalled consumer behind.
We shortened its phase of catching up to 200 s to fit our budget, so all later phases ran beside the catch-up. [The manual](../docs/performance.md#on-separate-machines) has the table of phases. This one is for the second run's first eleven minutes.

| | The limit | Typical | The slowest 1% |
|---|---|---|---|
| A commit | 14 ms | 266 ms, of which 186 are between a lock and its stamp, and 20 from there to the answer | 1,239 ms |
| From its answer to the checkpoint | 2 ms | 66 ms, nearly all of it doubt between clocks | 2,029 ms |
| Half of the stores, behind the newest watermark | | 2 ms | 208 ms |
| 90% of them | | 42 ms | 234 ms |
| The last one, for which the checkpoint does not wait | | 200 ms | 838 ms |

| % of the median machine's cores | Our processes | The kernel and the tunnel | Stolen, median / most | Idle |
|---|---|---|---|---|
| Stores | 24 | 22 | 7 / 64 | 44 |
| Capture | 20 | 24 | 7 / 26 | 47 |
| The oracle's machine | 26 | 20 | 12 at most | About 50 |

| Cure | What it did here |
|---|---|
| A capture node of each shard in every zone | After the zone, the lag's p99 was 716 ms in the first second, and at most 130 from the seventh on. Every five seconds carried 98% or more. No machine of capture's was as starved as before, so this does not show the cure by itself |
| The join keeps slow parts | The nodes never again stood still together. Sixteen of eighteen gave up nothing. Two did, and we have not looked into why |
| A reader stays with the node that replays its backlog | From 0.4 to 2.0 times the live rate, with capture's memory level at 1.7 GiB. The partitions ranged from about 1.4 to 4.4 times |
| Answers only with the beats | **Next to nothing.** The oracle's machine passed 55,000 packets a second where it had passed 68,000, but a batch still took 75 ms to become durable, and a part waited longer for its stamp. The simulated stores had promised a third less. These runs also had half as many capture nodes again, so the queue may now be at the peers that relay the batches |
| The writer's window | Not this collapse. A writer on a machine that lost 53% still took up to 32 s for a commit, and that is most of the missing 0.9% |

**Why the p99 of ten minutes is two seconds.** In the median second the p99 was 166 ms, and it was over a second in 18 of 600. We followed the two longest spells of the run, and both were one reader of one shard.
Its capture node's machine lost a third of its time, and sent 38 to 43 MB/s to readers that needed 44. That node's own checkpoint stayed within 200 ms, and the shard's third node stood idle. Yet the reader stayed for over ten seconds, and fell four behind.
We infer that its rules against needless second streams held it back, since those rest for up to 30 s, and take a slow stream for the reader's own narrow link. Runs of under a minute had hidden this, so every earlier steady p99 in this entry is too kind.

**What to try next.**

1. Have a reader that falls behind its own node's checkpoint, while it is waiting for bytes, try another node at once. Show it first with a capped link on one machine.
2. Time a batch's way on each control node, to find the 75 ms. A commit passes that queue about three times.
3. Stop sending each value to capture twice, as a part and as a commit. That is half of a capture machine's intake.
4. Reproduce the starved writer on one slow core.
5. Run with real data, with a starved oracle, and on 1,000 stores. None of those has been done with the log on.
