# A wider window, and a limiter that follows what the stores have carried

**Problem.** Offered 50,000 commits a second, nine stores carried nearly all, but refused millions of tries on the way, and commit p99 was 6 to 10 s. Offered twice that, they carried under 30,000.
And after any fault, [one hot store kept the oracle shedding](bugs/skewed-keys-did-not-calm-near-the-peak.md) for everybody.

**Result.** The wider window was kept. [The new limiter](limiting-to-what-is-carried.patch) carried more, but **was not kept,** since [some overloads did not end](#why-it-was-not-kept).

We saw two causes. The window of 384 entries was full while the loop still had time. And [the controller](shedding.md) aimed at a wait of 10 ms, though stores count in ticks of 20, so any queue at all read as too long.

## The window

The entry that commits a sequenced part no longer counts in the window. Sequenced commits may so have 768 entries in flight, and the window shrinks only once a round of Raft takes 300 ms.

- With a plain window of 768, a minute at 50,000 a second had no refusal and a commit p99 of 92 ms. With 384 it had 473,000 refusals and 3,106 ms. That is one run each on 32 cores.
- Three stores with 50 ms round trips on crowded cores, at 3,300 a second, made 68 refusals before and none after, in one run each.
- **We did not widen it for two-phase commits.** In the simulation that raised the peak from 2,246 to 2,531, but locks lived longer. The checkpoint got over 500 ms old in surges, and there was no calm 12 s after one store's stall.
- Widening it by the peers' echo times failed. Those are counted in ticks, and the shortest reads as zero even over 50 ms.

## The rule

Stores serve in order. So the timestamps that were granted within their present wait are still queued, and all earlier ones have been carried. The limiter's rate is

    carried + (carried × 30 ms − queued) / 250 ms

It allows more the longer the queues have been short. The limit begins once over a third of the stores wait for 70 ms, and ends when two thirds have been within 30 ms for two seconds.
The wait in the rule is the geometric mean of what two stores in three, and nine in ten, stay within. The busiest stores so count in a general overload, and have no say while most have no queue.

That would replace an integrator, a memory of the peak, a correction for unused timestamps, and a rule for the worst store with a floor of its own.

| In the simulation, seed 1 | Before | After |
|---|---|---|
| Share of the peak that commits at twice and three times the peak | 94%, 92% | 97 to 98%, 95 to 96% |
| Greatest checkpoint age in those | 341 ms | 274 ms |
| Tries let in by one store and refused by another, at three times | 78 | 0 |
| Calm after a stall of one store, and of all | 6 s, 2 s | **9 s**, 2 s |

These are single runs on 32 cores with a noisy host, of builds that were being tuned. All but the first have the wider window. **The final build has not been run there.** It is closest to the last row, but begins and ends the limit by the plain quantile.

| `bench --rate 65000 --generators 4 --duration 12s` | Commits a second | Lag p99, ms | Refusals, millions |
|---|---|---|---|
| The old controller | 43,398 | 65 | 4.1 |
| The rule, by two stores in three alone | 45,014 | 96 | 3.2 |
| … aiming at 55 ms, with the newest request served first in a long queue | 44,877 | 85 | 3.0 |
| The rule, by the geometric mean | 47,154 | 88 | 2.8 |

Commit p99 was about 10 s in all four. That is how long the benchmark's refused transactions keep trying, so no limiter can shorten it while more is offered than can be carried.

At 100,000 a second the old controller carried 28,098, and was calm after 2 s. The rule by two stores in three, with the newest request served first, carried 33,893 but **took 10 s to calm,** and its lag p99 was 297 ms against 164.
We did not find out whether the order of serving or the rule was to blame, and dropped that order. The generators and the refusals took much of the machine in both runs.
The final build ran on three stores and five crowded cores, at 28,000 a second. It carried 7,833 against 7,028, and calmed in 2 s against 3, with a lag p99 of 230 ms against 114.

## Why it was not kept

It passed the simulation on seven seeds, and then failed on real processes. Three stores shared one core, and three writers with `client/kv` had three:
`internal/lab/surge -writers 3 -phases 1s=1100,10s=9000,22s=1100 -carry -kv`. These are single runs on a busy machine.

| | Commits a second in the surge | In the last 5 s, of 1,100 |
|---|---|---|
| The old controller | 802 | 1,104 |
| The rule | 279 | **384** |
| The rule, with five writers at 15,000 | 260 | **311** |

We have not traced it. Our guess is that much of the reported delay is no queue there, but slow echoes and a crowd of open transactions. The rule takes that for a backlog, lets in less,
and within a second believes that the stores can carry no more. The old controller forgets a capacity far more slowly. The slow calm at 100,000 a second may have had the same cause.
The simulation's clients have all the CPU that they want, which may be why it missed this.

## What else failed

- Going by two stores in three alone left the other third at their longest wait. After one store's stall, the simulation was not calm in 12 s on one seed of four.
- A bucket that remembered its debt, and not its tokens, forgave that debt whenever it grew shallower. The queues then swung to three times the target.

## What to do next

Try the old controller with a target of 30 ms and the geometric mean, or give the rule a longer memory. Run the surge above first.

Refusals still take the cores that commits need. Our own writers can tell from a start timestamp that it is shed, so they need not send it at all, if the oracle counts what it sheds for the metrics.
