# Getting back the lag that safety cost

**Problem.** Since [no client is trusted](lying-clients.md), a lock holds its range from the moment that it is proposed. At the reference load that raised the median lag from
about 25 ms to about 35. Any cure had to do without messages between all pairs of stores.

## Options

Runs of 8 to 10 s at the reference load on 32 cores, where `01b9cb4` had a median of 25 to 29 ms.

| | Lag p50, ms | |
|---|---|---|
| One watermark for each fence, once the fence is confirmed | 37 to 38 | A lock that goes just after it is paid for until the next |
| A watermark whenever it can rise by a step of 100 µs for each store in the cluster | 34 to 38 | Kept. The step bounds what capture gets from the whole cluster |
| Also a `min_commit_ts` ahead of the fence, by a cautious guess | 30 to 37 | Kept |
| The same, with a bolder guess | about 30 | In a simulated slow cluster a guess that rose as fast as it fell took the median commit from 28 to 32 ms |

No honest client takes its commit timestamp before its prewrites are answered. So a lock may start ahead of the fence by the time that replicating it takes, provided that the answer
waits until the fence is there. A guess that is too high costs only latency (at most 50 ms, unless the oracle stalls), and the guess stays near zero where fences are far apart.

**It is not all back.** In alternating runs of 60 s the median is still 5 to 8 ms above the old one, and p99 is lower in two pairs and higher in the third.
The machine's host was contended, least so in the last pair.

| Lag p50 / p99, ms | First pair | Second | Third |
|---|---|---|---|
| `01b9cb4` | 35 / 329 | 29 / 83 | 24 / 54 |
| `f82614e` | 43 / 116 | 35 / 74 | 30 / 71 |

What remains is that a secondary's lock holds its range until its own commit is applied, which is a round of Raft after the primary's. Its store cannot know the outcome
sooner without hearing from the primary's, and that is a message between arbitrary pairs.


## On a quiet machine

Those pairs ran on a contended host. We ran three more of 60 s when the host took at most 20 core-seconds from any, and **the rise was not there.**

| Lag p50 / p99, ms | First pair | Second | Third |
|---|---|---|---|
| `01b9cb4` | 19.8 / 43.6 | 19.6 / 43.8 | 20.3 / 54.9 |
| `b2fbd57` | 17.2 / 36.6 | 19.6 / 40.3 | 18.9 / 36.0 |

Admission and the generator have changed between the two sets too, and each build ran with its own generator. We have not told those apart from the host.
