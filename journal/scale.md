# Climbing towards 400 stores

The goal is 400 stores, 150,000 ranges and 250,000 commits a second. We reached 64, 24,000 and 40,000, because 82 VMs
were the most that we could get at once. The figures are in [past-runs.md](past-runs.md#on-separate-machines).
All of it, with the power-loss runs and the long simulations, took about 140 core-hours of VMs.

## Eight stores on each of three VMs

The first try put 24 stores on three eight-core VMs. Lag p99 was 1.0 to 1.6 s, and we learnt only that the VM with the
generator was losing half of its time to its host. Look at `steal` first.

## 24 stores on two-core VMs

**A hot run of keys landed on three stores.** In one run the busiest store proposed five times as much as the quietest. A scatter moved
about 250 chunks and split each where it landed, so 35 neighbouring ranges shared their stores, and the hot spot was 18 ranges
wide. At 400 stores, 100,000 writes a second would have fallen on about a dozen. From 16 stores up a chunk is now four ranges. Proposals
then ranged only from 44,100 to 52,200 a store. Scattering 9,000 ranges went from 2.0 to 6.2 s, and 24,000 take 15 s.

**Orphans held the checkpoint for 1.7 s.** Ordinary commits often took over 100 ms here, so stores thought themselves overloaded and
put off asking about locks. See [locks](locks.md).

**A rack that came back held 4,144 elections,** each of its followers campaigning the moment it could. A store that is cut off now
waits 200 ms after it returns. At 64 stores we still counted 1,706 and 4,230, so that is not the whole cause. They are pre-votes,
which depose nobody, but they cost CPU just when the rack is catching up.

**The VMs were full, and not with the store.** A store took 0.6 of a core; the kernel and the tunnel took the VM to 10 to 23% idle.
Each store sent about 5,500 frames a second. We tried smaller budgets for frames, in single runs of 14 s:

| Charge for a frame, and the generators' linger | Median VM idle | Commit p50, ms | Lag p50 / p99, ms |
|---|---|---|---|
| 150 µs, 1 ms | 16% | 88 | 153 / 348 |
| 400 µs, 3 ms | 29% | 83 | 261 / 536 |
| 700 µs, 5 ms | 45% | 127 | 226 / 476 |

A VM with 40% of steal in the second run makes its lag worthless, so we chose on room alone: a store with two cores now has a third of
the budget. That may have been wrong. At 64 stores median lag was 281 to 389 ms, and we had no time to try the old budget there.

## 64 stores

CPU and memory for each store stayed where they were at 24: 0.60 cores and 240 MiB. Control took 2 cores and the four capture nodes
1.8, so neither is near a limit. Two shards, each twice, were merged by every consumer with clean digests.

What went wrong was the tail.

- **A store that stutters is worse than one that dies.** In the first run two stores were suspected and heard again several times in
  five seconds, and the checkpoint stood for 12 s. Control calls a store slow only after two seconds *without a break*. We did not find
  out whether that, or the lock scenario that began at the same time, did most of the harm.
- **A lost rack cost 3.8 s of lag, against 1.2 s on one machine,** and a store delayed by 300 ms cost 5 s. We did not find where the time
  went. Transactions with a lock on the sick store also hold their locks on healthy ones, and that makes those stores ask later.

## What limits the next step (estimate)

1. The chance that some VM is starved grows with their number, and the checkpoint follows the worst. Leaders must leave a store on its
   first stutters, not after seconds.
2. With 400 stores a generator has little to batch, so each store would get about 5,000 messages a second from clients alone. Two-core
   VMs of this kind have no room for that. Four cores should.
3. Capture needs about four shards, and the oracle two or three cores. Both figures are from simulated stores.
