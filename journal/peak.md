# The cost and the peak of sequenced commits

**Problem.** [Sequenced commits](the-default-commit-protocol.md) cost the stores 575 µs each at the reference load, and we wanted 550 at the most.
Their peak had not been measured. Offered 100,000 a second, the cluster committed only 32,000, and commit p99 over the next 15 s was 1.7 s.

**Result.** Two changes each took a part off the cost, and 50,000 a second were carried in short runs. **The fall in an overload is not cured.**
[Later work](#what-limits-whole-minutes) found why whole minutes at 50,000 failed, and brought them just within 100 ms.

Unless a section says otherwise, figures are **single runs** of `rangefeed bench` for 4 to 6 s, on 32 AMD EPYC cores and on disk. Times are in ms.

## The profile

`perf record -e cpu-clock -g` sampled the nine stores for 2 s, kernel included. That disturbs them: the sampled run at the reference load cost 728 µs a commit.

| Share of the stores' CPU | 20,000 a second | 50,000 |
|---|---|---|
| The loop | 44% | 50% |
| … applying entries | 8% | 13% |
| … Raft's `Step` | 7% | 9% |
| … writing frames | 7% | 3% |
| … evaluating and proposing requests | 3% | 6% |
| Go's scheduler: threads that sleep, wake and look for work | 22% | 11% |
| The log's writes and syncs | 6% | 3% |
| Inserts into Pebble's memtable | 5% | 6% |
| Decoding clients' requests | 3% | 5% |

We had suspected digests, votes and fences. None of them is near the top. At the reference load most of the avoidable cost comes with each turn, and not with each commit.
Control took three cores at both rates, and was not profiled apart. The generators and consumers took 1.5 and 2.8, and their largest items were writes to sockets and Go's scheduler, at 15% each.

## The reference load

The runs were in this order, on a quiet host, with clean histories.

| | Lag p50 / p99 | Commit p50 / p99 | Stores' µs | A store's syncs a second |
|---|---|---|---|---|
| The base, with prefetching and the small changes below | 3.4 / 9.4 | 11.4 / 18.4 | 603 | 745 |
| **Resting with `nanosleep`** | 2.9 / 13.3 | 11.3 / 18.3 | 558 | 756 |
| **The pacer charges 1.3 times as much** | 3.6 / 8.2 | 13.7 / 20.2 | 500 | 597 |
| The oracle sends half the fences, and two thirds of the batches of stamps | 3.8 / 10.7 | 12.2 / 19.3 | 605 | 703 |
| No prefetching, and a search for each part's range | 3.4 / 9.4 | 11.5 / 18.6 | 606 | 725 |
| The base again | 3.3 / 9.0 | 11.3 / 17.6 | 603 | 744 |

We kept `nanosleep`, and a pacer that charges 1.2 times as much, so that commit p99 should stay under 20. From the two rows we expect about 500 µs. **The two were not timed together.**
Two-phase commits pay for the pacer with lag, by about 2 ms if [the earlier series](store-cpu.md) scales. A store with one or two cores is paced and rests as before.

- **Small changes, kept for what the profile showed.** A part's commit no longer searches the tree of replicas, which was 3% of the loop. The heap is sampled an eighth as often, which was 1.4%.
  A holder's first lock needs no list of its own. No run could tell these from noise.
- **[Prefetching](peak-prefetch.patch) was dropped.** It reads the objects of sixteen replicas in a row, so that their cache misses overlap. On five crowded cores it cost 343 and 326 µs against 350 and 345,
  but on 32 quiet ones it gained nothing.

## The peak

The host withheld 50 core-seconds from these four runs together. There were three generators at 50,000 and four at 65,000. None had `nanosleep` or the new pacer.

| Offered | Window of entries | Committed | Lag p50 / p99 | Commit p50 / p99 | Stores' µs |
|---|---|---|---|---|---|
| 50,000, with prefetching, under `perf` | 384 | 46,200 | 24 / 99 | 63 / 1,542 | 360 |
| **50,000** | 384 | 49,900 | 15 / 41 | 28 / 82 | 324 |
| 50,000, with prefetching | 768 | 50,000 | 14 / 38 | 26 / 58 | 327 |
| 65,000, with prefetching and twice the work in a turn | 1,024 | 49,900 | 46 / 107 | 149 / 4,660 | 288 |

So the peak is about 50,000 with no margin. A store then takes 1.8 cores, half of which is its loop, so that one thread is nearly full. A wider window did not raise the rate.
It may shorten the tail at the peak. We left it alone, since it also lengthens two-phase locks in an overload, and one run is too little to weigh against that.

## The overload

**The 15 s of slow commits are probably one second.** `bench` counts a commit in the window in which it is acknowledged. A transaction that was refused once has waited up to 1.5 s,
and those in flight when the overload ends can be over 1% of the next window. Three stores on five busy cores were offered 20,000 a second, and then 4,000. Commit p99 for the next 6 s was 1,525,
but second by second it was 1,546, 37, 18, 22, 21 and 20. We have not confirmed that on 32 cores.

**Refusals are cheaper.** An overload makes about 290,000 a second, and each prewrite was decoded and prepared before its start was found to be shed. Once a store holds 512 refusals, it now reads only
the start and the patience (`store/tikv/shed.go`). In one process with its client, a refusal took 4.2 to 6.9 µs and 16 allocations before, and takes 0.9 to 1.2 µs and one, in three runs each.

**That is no cure.** Our one overload on 32 cores had this change, and committed 23,000 a second. The host withheld 96 core-seconds from it, and it was stopped with transactions unfinished 3 s after its last window, without having calmed.
The stores used only 10.6 cores, against 16 at the peak, and the generators 8. So the stores seem to be let in less than they could carry.

We suspect the limiter's target of 10 ms. A store measures its queue's wait in ticks of 20 ms, and just after a tick. So any queue at all reads as twice the target, and a store near its peak nearly always has one.
A target of 30 ms is the next thing to try. It [gained nothing with two phases](shedding.md), but the loop was slower then.

## What to do next

1. Time the product for 60 s at the reference load and at 50,000, three times each.
2. Try that target, and read the overload's `timeline` in `bench --json`.
3. 300 µs and 80,000 a second need fewer entries for each commit, or a second loop. The loop's profile is flat.

## Whole minutes on the final build

Runs of five seconds had suggested about 500 µs a commit, and that 50,000 a second were carried. Three runs of 60 s on `f7fe3e34`, on 32 cores, bore out neither.

| | Stores' µs a commit | Committed a second | Lag p99, ms | Commit p99, ms |
|---|---|---|---|---|
| The reference load | 554, 567, 572 | All | 11.9, 10.7, 9.8 | 24, 25, 21 |
| `ee6a5eae`, in turn with it | 763, 764, 753 | All | 155, 79, 80 | 118, 61, 60 |
| 50,000 a second offered | 402, 346, 371 | 40,958, 48,634, 44,237 | 57, 50, 46 | 10,388, 7,738, 9,844 |

`ee6a5eae` costs about 725 µs on a faster host, so this one was some 5% slow. At 50,000 a second the median commit took 74 to 115 ms and the tail took seconds, so judge the peak only by whole minutes.

These are single runs of the same build, on 32 cores, with clean histories.

| Flags of `rangefeed bench` | Result |
|---|---|
| `--tls --duration 30s` | Lag p99 42 ms, commit p99 55, and 645 µs a commit. That is far from plaintext's. No plaintext run was made beside it, so the host may account for some |
| `--stores 6 --ranges 100 --rate 1000 --round-trip 12ms --duration 30s` | Lag p99 16 ms, and 66 from send to checkpoint at the median |
| `--scenario hot-key --only blind-writes --rate 1000 --stores 6 --ranges 60 --hot-rate 600 --round-trip 12ms --duration 20s` | 595 commits a second on one key, of 597 begun |
| `--stock --rate 5000 --duration 15s` | Lag p99 57 ms and commit p99 26, against 60 and 39 for `ee6a5eae` |

## What limits whole minutes

We read each store's metrics and each thread's CPU time during the second half of `bench --duration 60s --rate 50000`, and ran `perf` for its last seconds.
Every history in this section was clean. **The host's speed drifts:** one binary cost 602 µs a commit under `perf`, and 498 without it six minutes later. So compare only neighbouring runs.

**We had inferred that the loop was full. At 50,000 it is nearly so, but admission's window was the limit.** Each loop ran for 80 to 85% of the time, and waited for a core for 7%.
Its turns took 4 ms, and a store proposed 21,000 to 25,000 entries a second. A window of 384 entries then allows a round of Raft only 17 ms, which is four turns.
So queues formed, the oracle shed, and the tail of seconds was the back-off of refused clients. The sequencer refused nothing, and the generators took under three cores.

| One run each | Window | Committed a second | Refusals | Lag p50 / p99 | Commit p50 / p99 | Stores' µs |
|---|---|---|---|---|---|---|
| Before, on a first host | 384 | 49,390 | 2,067,944 | 19 / 63 | 58 / 6,125 | 348 |
| … for 30 s, with the data in memory | 384 | All | 0 | 7 / 27 | 18 / 54 | 320 |
| Changes 1 to 3 and the three small ones that were left out, on a second host | 384 | 49,240 | 472,869 | 13 / 74 | 28 / 3,106 | 352 |
| **The same** | **768** | All | 0 | 11 / 59 | 24 / **92** | 340 |
| … with 62,000 offered for 30 s | 768 | 59,879 | 617,561 | 25 / 80 | 56 / 4,586 | 293 |
| **Changes 1 to 5,** on a third host | **768** | All | 0 | 12 / 50 | 26 / **92** | 336 |
| … with leaders stepped side by side | 768 | All | 0 | 15 / 66 | 32 / 165 | 345 |

The third host's memory had been touched beforehand, and it withheld 30 core-seconds from the last row's run, against 2 from the one above it.
The product gets its 768 entries in another way: the window stays at 384, and a part's commit does not count in it. **These runs did not have that rule,** and we did not run the wider window without the changes below.

Three things limit the peak now.

- **The busiest store's loop.** At 62,000, three stores proposed 29,000 to 31,000 entries a second and had queues, while six proposed 21,000 to 24,000 and had next to none. All led about 333 ranges.
- **Compactions.** They take 23 to 27% of the stores' CPU at the end of the minute, and under a quarter of the machine is idle. That is why short runs flatter.
- **Cache misses.** The loop takes 135 µs a commit, for twelve entries on replicas. Raft's library has over a quarter of that, and no function of ours has over 3.2%.

### The changes

1. **A steady leader tells Raft of acknowledgements only when they can commit** (`replica/acks.go`). The first and the third wait for its next visit. It also drops empty appends without asking Raft for the follower's state.
2. **A busy store's appends do not announce new commits.** Heartbeats do, every 100 ms or so. A follower then applies several entries in a row, and a commit finds its lock in the cache.
   It falls behind by at most 64 KiB of log, which a new leader must apply.
3. **A table searches up to eight holders without a map,** and keeps their list within itself.
4. **The first locks of an index lie within the table too, and a peer is found without reading the others.** The two searches had been 3.9% and 1.6% of the loop. They were not profiled again.
5. **A busy loop goes on polling through a turn that sends nothing.** It used to give up all its sockets then, and the next frame on each woke a thread.

The first three were added one at a time, for 14 s each at the reference load. These are cores of all nine stores, by `perf`.
The loop's calls on sockets did not change, so they show the host's drift.

| | Draining replicas | … followers | … Raft's `Step` | … applying | Calls on sockets |
|---|---|---|---|---|---|
| Before | 2.77 | 0.76 | 0.83 | 1.02 | 0.82 |
| Change 1 | 2.47 | 0.65 | 0.76 | 0.89 | 0.77 |
| 1 and 2 | 2.32 | 0.48 | 0.75 | 0.72 | 0.78 |
| 1 to 3 | 2.16 | 0.45 | 0.68 | 0.69 | 0.76 |

After that drift, they take about a sixth off draining. Only change 2 stands clear of the noise by itself.

**Yet a commit cost no less at the reference load:** 502 µs against 498, in two neighbouring runs. The connections' goroutines had grown from 1.8% of the profile to 4.1%.
We infer that a quicker loop more often found nothing to do, and so stopped polling. Change 5 followed from that. These runs took 12 s each, on the third host.

| | Lag p99 | Commit p99 | Stores' µs |
|---|---|---|---|
| Before | 8.3, 40\* | 20.5, 70\* | 528, 590\* |
| Changes 1 to 4 | 8.0, 8.0 | 19.0, 19.2 | 536, 526 |
| **Changes 1 to 5** | 7.5, 7.8 | 18.5, 18.8 | **502, 507** |
| … with TLS | 10.1 | 20.0 | 539 |

The host withheld over a quarter of the cores from the run with a star. The changes were not timed for a whole minute at this load.

### TLS

The run with a lag p99 of 42 ms did not repeat. Before any change, a run of 30 s with TLS stood between two without.
Its lag p99 was 10.2 ms against 9.0 and 9.1, its commit p99 21.9 against 21.2 and 20.6, and it cost 576 µs against 548 and 546.
So TLS costs 5 to 7% more CPU and commit time. It added 13% to lag p99 there, and 32% in the one short run above.

### What was left out

- **[Stepping leaders side by side](store-cpu-side-by-side.patch)** showed no gain for the third time, now from 64 leaders on. Its one run had the busier host, but the machine has few cores to spare at the peak anyway.
- **Huge pages for 768 MiB of the heap.** We guessed that the heap outgrew 256 MiB in long runs. A store has only about 330 MiB at the peak, and nothing was gained.
- **Raw system calls on the loop's sockets** need `unsafe`, and their gain was within the drift.
- **Leaving all frames to other threads when the loop is full** hardly ever took effect at 50,000, and could save 5% of the loop at the most.

### The way to 80,000 and 300 µs

Neither is near. If leaders were balanced by their entries, the busiest store at 62,000 would have had a fifth fewer.
At the reference load, about two fifths of the cost come with each turn: Go's scheduler takes 15%, gRPC about 12%, the loop's sockets 7% and syncs 6%.
Beyond those, a commit needs fewer entries, or a Raft that is cheaper for a steady leader.
