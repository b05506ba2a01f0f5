# The cost and the peak of sequenced commits

**Problem.** [Sequenced commits](the-default-commit-protocol.md) cost the stores 575 µs each at the reference load, and we wanted 550 at the most.
Their peak had not been measured. Offered 100,000 a second, the cluster committed only 32,000, and commit p99 over the next 15 s was 1.7 s.

**Result.** Two changes each took a part off the cost, and 50,000 a second were carried in short runs. **The fall in an overload is not cured.**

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
