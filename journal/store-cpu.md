# What a commit costs a store, and what limits the peak

**Problem.** After [the work on the Raft path](raft-path.md), the reference load had a p99 lag of 39 to 55 ms and cost the stores 655 to 695 µs a commit.
A rate of 40,000 a second was carried in one run of three. We wanted 30 ms, 550 µs and 50,000. The roofline, estimated from the costs
of a sync, a frame and a waking at one turn in 2 ms, is about 190 µs. A prototype had reached 500, but [its steps gained little when taken one at a time](cheap-steps.md).

## The profile

Three stores had 1,000 ranges and 4,000 commits a second, on five cores and on disk. `perf record -e cpu-clock -g` sampled them, kernel included.

| | Share of the stores' CPU |
|---|---|
| The loop, of which etcd/raft was a third | 40% |
| Go's scheduler and monitor: threads that sleep, wake and look for work | 16% |
| The log's writes and syncs | 12% |
| The goroutines that read and write frames | 11% |
| gRPC, for clients, capture and the oracle | 12% |
| Inserts into Pebble's memtable | 7% |
| The collector's marking and sweeping | 1% |

No function of the loop took over 4%. Its time went to the first touch of each object, so it was waiting for memory.

## The first series: where the tail comes from

All series ran `rangefeed bench` with two-phase commits, on a VM with 32 AMD EPYC cores and on disk. Times are in ms.
In this one the variants took turns for three rounds of 7 s at the reference load, and every history was clean.

| By round | Lag p99 | Commit p99 | Stores' µs |
|---|---|---|---|
| Before | 57, 46, 53 | 52, 42, 43 | 743, 699, 670 |
| The data in memory | 27, 28, 26 | 30, 28, 28 | 663, 634, 631 |
| **The loop keeps one thread** | 30, 40, 27 | 31, 43, 29 | 723, 717, 727 |
| **Huge pages** | 68, 51, 44 | 47, 42, 38 | 663, 643, 640 |
| GOMAXPROCS of 3 | 47, 51, 53 | 40, 43, 42 | 625, 617, 609 |
| The pacer charges 1.7 times as much | 45, 46, 44 | 44, 48, 45 | 574, 580, 582 |
| GOGC of 1200 | 63, 60, 56 | 58, 48, 46 | 736, 689, 707 |

We had guessed that collections made the tail, and they do not. It comes with the disk, and yet it is not the disk's own time, since
a loop with its own thread has nearly the tail of a store in memory. An earlier trial had rejected that change, because it ran in memory.
We did not trace the mechanism. An unlocked loop shares its threads with the goroutine that syncs, so we suspect that it sometimes waits behind a sync.

## The changes

1. **A busy loop keeps one thread** (`store/rest.go`). Each waking of a locked goroutine takes two threads, so the loop does this only while it works for a fifth of the time or more.
2. **A loop that rests polls its peers' sockets** (`transport/receive.go`). It mutes each with `SO_RCVLOWAT`, so the kernel wakes nobody for less than 32 KiB, and reads it at each turn without waiting.
   The earlier attempt lent the sockets to an epoll of the loop's own. They stayed in Go's epoll too, so each frame could still wake a thread.
   The prototype took them from Go altogether, which rules out TLS and the node's control of its connections. Muting needs neither. The connection's goroutine
   stays, and takes over by itself for large frames, for a loop that sleeps, and for a loop that has had no rest for 50 ms and so has no time to decode.
3. **The loop writes small frames itself** (`transport/frames.go`). `rpc.Socket` lies beneath TLS, and keeps whatever the kernel does not take at once. The connection's goroutine sends that.
4. **A turn takes its inputs twice,** before and after its work. A sync that ended during the work used to wait a whole turn to be acknowledged.
5. **Pebble gets its writes in bursts,** every 50 ms or 512 KiB. A view ends the wait. Inserts fell from 7.4% of the profile to 4.0%.
6. **The first 256 MiB of the heap are on huge pages,** or a quarter of `--memory` if that is less. This matters only where the kernel's setting is `madvise`.
   There a first touch may wait for the kernel to compact memory, which we have not measured on a machine whose memory is fragmented.
7. **The senders of replies are woken once a turn** (`store/bells.go`).

## The second series: each change left out

Each variant ran twice for 6 s. The host withheld up to 400 core-seconds from runs of the first round, and five of those
never finished their transactions. So this is the second round alone, **one run each**, with clean histories. The cost also drifted down
during the round: the first two rows ran first, and probably stand about 50 µs too high against the rest.

| | Lag p50 / p99 | Commit p50 / p99 | Stores' µs |
|---|---|---|---|
| All changes, with late acknowledgements | 16.2 / 32 | 17.4 / 32 | 520 |
| … without polling | 15.0 / 24 | 15.9 / 25 | 564 |
| … without direct writes | 15.8 / 24 | 17.1 / 26 | 478 |
| … taking inputs once | 15.8 / 26 | 17.0 / 26 | 458 |
| … waking senders at once | 14.8 / 24 | 15.9 / 24 | 465 |
| … without late acknowledgements | 14.8 / 23 | 15.9 / 24 | 462 |
| … without its own thread | 19.6 / 40 | 18.0 / 37 | 477 |
| … without huge pages | 15.9 / 32 | 16.8 / 30 | 512 |
| … without bursts, on a busier host | 15.1 / 41 | 16.3 / 40 | 497 |
| … with GOMAXPROCS of 4 | 15.0 / 26 | 16.1 / 26 | 457 |
| … with a pacer that charges 1.5 times as much | 19.2 / 29 | 20.2 / 30 | 368 |

Fewer cores no longer gain anything, so a store keeps eight for its scans and compactions.
**The pacer is the exchange rate between CPU and lag:** 95 µs cost 8 ms from start to checkpoint. We left it alone, since lag is what we are judged by.

## The peak

The same round had one run of each of these at 50,000 commits a second, with late acknowledgements. Each committed all that was offered.

| | Lag p50 / p99 | Commit p50 / p99 | Stores' µs |
|---|---|---|---|
| All changes | 41 / 88 | 26 / 76 | 304 |
| … with leaders stepped side by side | 33 / 84 | 24 / 66 | 314 |
| … with twice the window of admission, and four generators | 77 / 224 | 46 / 271 | 311 |

A store then uses 1.7 cores, so we infer that its one loop is the limit.

## The third series: the product, on a busy host

This was `64e1041a`, which lacks late acknowledgements and `nanosleep`, and has gained parked reads and the code for sequenced commits. Commits were still in two phases.
It ran three rounds of 6 s, and **it missed our aims.** The old code did not run beside it.

| By round | Committed a second | Lag p99 | Commit p99 | Stores' µs | Core-seconds withheld |
|---|---|---|---|---|---|
| The reference load | All | 68, 38, 35 | 55, 39, 34 | 624, 619, 589 | 5, 28, 10 |
| … with TLS | All | 40, 43, 41 | 39, 43, 38 | 653, 649, 617 | 25, 36, 6 |
| 50,000 offered | 18,781\*, 42,571, 43,512 | 600, 227, 181 | Over 6 s | 610, 353, 356 | 77, 29, 16 |
| … with leaders stepped side by side | 30,281\*, 42,528, 46,445 | 655, 201, 202 | Over 4 s | 468, 364, 345 | 31, 26, 17 |

The runs with a star were stopped after 18 s with transactions unfinished. The other histories were clean. At 50,000 the generators were saturated too.
The second series' build had cost 578 to 625 µs in those runs of its first round that lost as much to the host, with a p99 lag of 31 to 53.
So the host may explain the whole difference from 460 µs. But so may what was left out or added, and only a quiet host can tell.

## TLS, and TiKV's Go client

Three stores had 300 ranges, on five cores of a busy machine and on disk, for three rounds of 5 s. The cores were nearly full, and the histories clean.

| By round | Lag p99 | Commit p99 | Stores' µs |
|---|---|---|---|
| 2,000 a second in plaintext | 18, 25, 36 | 21, 27, 37 | 1,031, 1,055, 1,032 |
| … with TLS | 32, 33, 36 | 33, 34, 42 | 1,034, 1,036, 1,078 |
| `--stock` at 800 a second, on `ee6a5eae` | 39, 39, 43 | 18, 24, 35 | 2,544, 2,659, 2,682 |
| … with these changes | 42, 41, 49 | 25, 19, 35 | 2,519, 2,566, 2,488 |

## What was left out

- **Late acknowledgements,** which were [merged later](peak.md#the-changes), again gained nothing that we could measure, at the reference load or in `BenchmarkCommitsOnManyRanges`: 70 to 79 µs with them, and 71 to 77 without.
- **[Stepping leaders side by side](store-cpu-side-by-side.patch)** takes the first Ready of each on four cores, once 32 have news. The patch passes 312 seeds, a seventh of which use it.
  Its gain in four runs was within the noise, which is too little for more threads.
- **Resting with `nanosleep`.** The second series rested so, and the product uses Go's timers. A goroutine in a system call keeps its place in the scheduler
  until the monitor takes it away, so on a store with few or busy cores the sync could wait behind the rest. We did not time the two apart.
- **Syncing on the loop,** as the prototype did, would let one slow sync stop the store's reads and probes.
- **Direct I/O for the log** was not tried. The page cache's part of a sync is about 3% of the profile.

## What to do next

Repeat the third series on a quiet host for 60 s. If it still costs over 550 µs, try `nanosleep` again first.
The loop's profile is flat, so 80,000 commits a second need fewer entries for each commit, or a second loop.
