# Thrifty stores

**Problem.** On 32 cores, 100 stores had a p99 lag of 167 ms at 8,000 commits a second, and 400 stores [carried 60 of 2,000](tracing-the-tail.md).
The second was a congestion collapse. Once waits for a core passed 60 ms, probes and hurried beats tripled the messages, sessions fell silent, and elections followed.
Commits `0ce6932a`, `8f35b3dd` and `4dbf3b64` weakened that feedback. But a message still cost a lightly loaded store about 275 µs, since each arrives alone and wakes several threads.
In a profile, Go's scheduler took 20% and its `sysmon` thread 17%.

## The rule

A store of a cluster of 64 or more becomes **thrifty** once it has used under 0.3 cores, and read nothing from its disk, for a second. It then sets `GOMAXPROCS` to 1, so a goroutine
that becomes ready wakes no thread. It also takes the pacing of a store with few cores, which batches more. It looks every 250 ms, and changes back as soon as it has used 0.4 cores or read a block.
`GOMAXPROCS` in the environment keeps the number of cores fixed.

Small clusters are left alone, since their commits take only a few milliseconds. Among 64 stores the oracle's batches are 10 ms apart already. We chose the thresholds by reasoning, and did not vary them.

## What each change gained

All figures are from single runs on 32 cores, with the stores' data in memory. Most runs of the first two tables had twelve stores profiled for 5 s.

| `bench --scenario quiet --racks 13 --rate 8000 --duration 15s` | Lag p50 / p99, ms | Commit p99, ms | Stores' cores, loaded / at rest | Seconds to scatter |
|---|---|---|---|---|
| Before, with those three commits | 60 / 145 | 103 | 25 / 2.4 | 20 |
| Thrifty, with a timer slack of 1 ms | 33 / 70 | 60 | 18 / 1.4 | 17 |
| … with dozing too, and no message for a mark alone | 35 / 69 | 53 | 14 / 1.6 | 15 |

| 400 stores, 3,000 ranges, 2,000 commits a second, all carried | Lag p50 / p99, ms | Commit p99, ms | Stores' cores | A store's frames a second |
|---|---|---|---|---|
| Thrifty, with a timer slack of 1 ms. The host took 14% of the time for 5 s | 141 / 441 | 389 | 17 | 180 |
| … with 3 ms, no huge pages, no message for a mark alone, and no busy beats | 139 / 226 | 94 | 14 | 146 |

We did not measure the one core and the pacing apart, nor 400 stores with the three commits alone.

## Without the larger timer slack

The product keeps its slack of 200 µs, for the reason below. That build had only two runs, in a session whose host was so busy that compiling took four times as long.

- **400 stores did not get their 150,000 ranges.** They had about 12,000 after 330 s, with scattered elections and almost no progress in the last two minutes. The host took 16% to 51% of the time.
  On a quiet host, with a slack of 3 ms, no huge pages and no busy beats, they had had about 47,000 after 43 s, when we stopped them. That pace would finish in about 140 s. We do not know how much of the difference is the host's.
- **100 stores had a lag of 38 / 112 ms,** with busy beats 30 ms apart in place of 50. The stores took 20 cores, and the scatter 24 s. That showed no gain from closer beats, so we kept 50, which has not been run with this slack.

## What was left out

| Option | |
|---|---|
| A larger timer slack while thrifty | Built and removed. Go changes it for all threads by stopping the world until each has taken a signal. A thread that waits for a stalled disk takes none, so the store would freeze, and its watchdog with it. We saw that in reading, not in a run |
| Dozing: an idle loop holds the one core in a raw sleep of 2 ms, so that all arrivals share a waking | With the next option it saved a fifth of the CPU, but no lag. It stops every goroutine behind the scheduler's back. It is the next thing to try if CPU is short |
| No message that carries only a mark | On a real network it would add a round among the control nodes to a quiet store's commits |
| No busy beats among 400 stores | It probably gave most of the step from 441 to 226 ms. But 400 busy stores need those beats, so the rule would have to follow the load. Not built |
| No huge pages | They are chosen at the start, before a store knows its load, and a busy store gains from them |

## Timed against the code before it

Three alternating pairs on 100 stores, at 8,000 commits a second for 15 s, showed that the landed rule saves CPU and **costs lag** there. Every history was clean.

| | Lag p50 | Lag p99 | Stores' cores | Core-seconds lost to the host |
|---|---|---|---|---|
| `f9fa8bcd`, without thrift | 208, 74, 69 | 765, 195, 190 | 22.8, 23.7, 23.9 | 170, 48, 22 |
| `55fa897f`, with it | 130, 100, 122 | 356, 226, 487 | 21.3, 21.8, 21.1 | 62, 31, 30 |

So thrift now begins at 200 stores. We chose that number only because it lies between the two sizes that we ran.
With it, one run on 400 stores made its 150,000 ranges in about 250 s. It then carried 2,000 commits a second for the 15 s that were left of our time limit, with a checkpoint that was 317 to 512 ms old in three readings.
