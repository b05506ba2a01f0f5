# The default commit protocol, sessions and writers

Control tells our writers to use [sequenced commits](sequenced-commits.md) unless it is started with `--commit two-phase`. This entry
has the measurements behind that default, and the design of the oracle's and the writers' half of the protocol.

## The decision

The prototype was worse than two phases on 100 crowded stores and through an oracle's failover. So sequenced commits were to become
the default only if they won on p99 in calm, through faults and in overloads.

- **Their median p99 checkpoint lag is lower in every scenario below.** That decided it.
- From send to checkpoint they win in calm, on 100 stores and in an overload. **Through faults that time is a tie,** since an election sets it in both protocols.
- **They lose** on commit p99 in a storm of leader transfers (about 330 ms against 103), and slightly with a silent store.
  They take 10% more of the stores' CPU at the reference load, 60% more with 12 ms round trips and a light load, and a core more in control.
- **Not measured:** 400 stores on separate machines. The prototype's worst results were through faults on 400 stores, so that run could still reverse this.

Times are in ms. Each is the median of three alternating runs, with the range in brackets, on 32 cores and on disk. Every history was clean.
The first two-phase run lost 30 core-seconds to its host, and gave the worst figures of its column. All runs are from before the stores shared their fences.

| | | Two-phase | Sequenced |
|---|---|---|---|
| The reference load, for 5 s | Lag p99 | 29 (24–60) | 13 (11–13) |
| | Commit p99 | 28 (26–49) | 20 (19–20) |
| | Send to checkpoint p99 | 51 (44–93) | 28 (26–28) |
| | Stores' µs a commit | 524 (506–635) | 575 (570–579) |
| 100,000 a second offered, for 6 s | Lag p99 | 678 (591–1,168) | 134 (134–217) |
| | Send to checkpoint p99 | 5,252 (5,210–5,442) | 4,828 (4,739–4,890) |
| | Committed a second | 32,142 (22,637–32,218) | 32,130 (31,930–32,423) |
| The 15 s after that | Lag p99 | 120 (108–986) | 46 (29–88) |
| | Commit p99 | 1,680 (128–10,327) | 1,667 (1,658–4,656) |
| | Send to checkpoint p99 | 1,838 (1,722–10,599) | 1,971 (1,778–4,855) |
| 100 stores, 8,000 a second, for 8 s | Lag p99 | 228 (218–453) | 168 (152–199) |
| | Commit p99 | 255 (247–493) | 153 (150–167) |
| | Send to checkpoint p99 | 404 (398–766) | 263 (261–275) |
| 12 ms round trips, one run of an earlier build | Lag p99 | 145 | 13 |
| | Send to checkpoint p50 / p99 | 222 / 521 | 65 / 88 |

```
rangefeed bench --commit PROTOCOL --scenario overload --only 2x-backoff --peak 50000 --duration 6s
rangefeed bench --commit PROTOCOL --stores 100 --racks 13 --ranges 5000 --rate 8000 --duration 8s
rangefeed bench --commit PROTOCOL --stores 6 --ranges 100 --rate 1000 --round-trip 12ms --duration 6s
```

The bench's transactions read nothing. Sequenced ones therefore never conflict, while about 1% of two-phase ones were retried at the reference load. Transactions that read will gain less in commit p99.

Faults ran on four cores of a busy machine, with four stores in memory and 800 to 1,500 commits a second. The ranges overlap.

| | Runs | Lag p99, two-phase | Sequenced | Send to checkpoint p99, two-phase | Sequenced |
|---|---|---|---|---|---|
| `silent-oracle`, for 5 s | 3 | 83 (57–130) | 34 (26–37) | 539 (516–574) | 463 (450–470) |
| For 4 s, beside a second cluster | 3 | 96 (48–206) | 182 (92–212) | 576 (503–668) | 660 (602–663) |
| For 3 s | 4 | 102 (40–193) | 126 (34–215) | 556 (495–671) | 585 (473–729) |
| All of those | 10 | 95 | 68 | 556 | 544 |
| `silent-store` | 3 | 356 (302–386) | 299 (230–326) | 525 (482–558) | 538 (536–635) |
| `rack-loss` | 3 | 162 (160–174) | 131 (104–148) | 345 (342–392) | 366 (307–409) |

The oracle's failover is the weakest case: sequenced commits won one series and lost two. Its figures mostly follow how long the checkpoint stood, which was 420 to 760 ms.

### Faults on 32 cores

The default was switched on the thin evidence above, so we then repeated the faults at the reference load, on 32 quiet cores and on disk. The protocols alternated three times on `f7fe3e34`, and every history was clean.
The command was `rangefeed bench --commit PROTOCOL --scenario SCENARIO`, with `--duration 1s` for the rack. Each fault's figures are of its first ten seconds.

| | Lag p99, two-phase | Sequenced | Send to checkpoint p99, two-phase | Sequenced |
|---|---|---|---|---|
| Calm, before `silent-store` | 28, 26, 28 | 7, 8, 7 | 50, 47, 48 | 22, 23, 23 |
| `silent-oracle` | 162, 178, 192 | 31, 167, 133 | 625, 619, 676 | 500, 584, 592 |
| `silent-store` | 214, 215, 227 | 234, 195, 182 | 325, 305, 318 | 330, 298, 289 |
| `rack-loss` | 230, 224, 235 | 245, 217, 212 | 524, 577, 534 | 438, 457, 473 |
| The rack returns | 155, 55, 54 | 16, 16, 20 | 259, 98, 87 | 49, 44, 58 |

Sequenced commits have the lower median in every row, so the default stands. For a silent store or rack the lags overlap, and are best read as a tie. The whole machine used a fifth more CPU with them.

## Sessions

**Fences that a store asks for still lead to watermarks.** The prototype allowed only the session's fences to do so, and so had to push them all the time.
But a stamp is above its vote's floor. A store may therefore use any fence up to the lowest floor of its unanswered votes, or up to the
session's fence if that is higher. With no vote open there is no limit, and an idle session carries nothing.
The oracle pushes a fence to all stores after it has stamped, at most every half millisecond for each store. Above 32 stores it [asks for a beat instead](tracing-the-tail.md#two-series-of-fences).

**A store gives up a silent session after 150 ms,** or three times the longest recent silence. Another node becomes the oracle only after 400 ms. So the parts in doubt
are recovered while the checkpoint stands anyway, and their questions need not go through the new session, as had been planned. Votes wait after a third of that time, which leaves fewer in doubt.

**A late part** is dropped after eight times the usual spread of a transaction's votes, between 0.5 and 5 s. The drop is remembered for 20 s.
The stores share a window of 262,144 votes, and the oracle counts at most about 4,096 between two steps, so fences do not wait behind a backlog.
On 100 stores the prototype's commit p99 of 7 s was gone in the first run. These changes were made together, so we do not know which one cured it.

Sessions are gRPC streams, which already have TLS, access rules and the version's handshake, and are easy to relay. The prototype's raw connection was not compared with them.

Two faults made the first failovers slower than with two phases, whose slowest commit took about 590 ms.

| | Slowest commit | Transactions retried |
|---|---|---|
| A store with no session refused parts. Stores lose their sessions at different moments, so a refused part's siblings waited for the oracle's timeout | 1,389 | 817 |
| Parts lock for a second without a session, and vote in the next | 688 | 771 |
| A new oracle also stops relaying to its frozen predecessor. Before, stores first got a relayed session, and broke it under load for the direct one | 496, 649 | 21, 31 |

## Writers

**The call is a marked prewrite.** A call of our own would have needed its own batching, memory accounting and stubs in every language.
The price was [one wrong answer](bugs/a-held-refusal-took-anothers-text.md), since code that handles prewrites assumed that all their refusals mean the same.

**A part names the timestamp of its reads apart from its start.** A dropped attempt bars its start for good. Without the second timestamp,
every election would fail transactions that two phases would have carried through.

**`kv.Connect` is a new entry point, and `kv.Open` still commits in two phases.** `Open` returns TiKV's concrete client type, which has no hook that sees
a whole transaction. Its asynchronous commit lists all keys, but is switched on for the whole process, takes a timestamp first, and retries each batch by itself.
So existing programs are unchanged, and gain nothing until they move to `Connect`.

**An `id` of `POST /v1/txn` is a key that the transaction only locks.** A table in a capture node's memory would not hold across nodes or restarts, and a key with a value would
show in feeds and scans and need deleting. A lock's commit leaves a replicated record that no reader sees, and garbage collection removes it.
Only a conflict reveals that record, so looking it up takes a scan for locks and then a prewrite that locks nothing.
