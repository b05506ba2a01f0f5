# Writing each thing once

**Problem.** A reading of the code found three route caches, two hedged clients of the oracle, two each of the guards around gRPC, two senders of
single requests in the lab, and an overload test with its own writer and checker. Little text was copied, so a search for repeated lines had found
none of them. The next step in speed, several requests for timestamps in flight, would have had to be written twice.

**We guessed that merging would save lines, and it added them.** The copies shared a mechanism but not a policy. Each caller keeps its policy, and
each new package needs an interface and its documentation. These count the Go files that each step touched, without tests.

| Step | Lines before | After | Without comments and blanks, before | After |
|---|---|---|---|---|
| `routecache` | 1,097 | 1,128 | 880 | 888 |
| `hedge` | 558 | 657 | 445 | 488 |
| `node/frames.go`, `memaccount`, `throttle` | 4,231 | 4,351 | 3,378 | 3,429 |
| `lab/rawtxn` | 4,332 | 4,393 | 3,655 | 3,689 |
| `lab/surge` on `lab/bench` | 877 | 957 | 769 | 820 |

## How the copies differed

**Route caches.** When a new range overlaps an old route, the pusher keeps the old route for the keys to its left, and backfill evicts all of it.
The load generator compares epochs first, and fills the gaps with routes at which calls can wait. Only the pusher bounds its cache. All three rules stay.
Trimming the old route would be simpler to state, but would change the calls that a store makes in the simulation.

**Hedging.**

| | Nodes (`uplink`) | Transaction clients (`pdconn`) | Now |
|---|---|---|---|
| What is hedged | Each call, after 40 ms | Each batch, after 50 ms | As before |
| A failure hedges at once | Yes | No | As before, for the first failure only |
| A stream that is busy | Queues the request | Is skipped until the next hedge | Queues it |
| A reply that contradicts what the node knows | Keeps the stream | | Replaces the stream |

The comparison found a bug. While two control nodes refused connections, a store or capture node asked again without a pause, because each failure
offered the request to the node that had failed before. With three that failed at once, one call made 177,252 tries in 400 ms. A lane that has failed
now waits for the next hedge, which allows 33, and a test in `uplink` holds it to that. After two failures a timestamp can now come up to 40 ms later.

To keep several requests in flight, divide `lane.exchange` into a sender and a receiver: `Stream` already has the two halves, and `Take` is concurrent.
`pdconn.serveTimestamps` must then also start a batch before the last has ended, and control's `Timestamps` must read on while it waits for the oracle.

**Guards.** One frame parser ran on each read of the socket, and the other as gRPC took each frame. Only the second stays, so a frame is now charged
when gRPC gets it, and no longer while it lies in the fixed read buffer. A node charges memory after the fact and evicts, while the TiKV server
reserves first and refuses: those are `Charge` and `Reserve` of one account. We kept a mutex in the account. With atomics alone, the pool could show
a refund late, and eviction would close innocent connections. One throttle was a weighted semaphore and the other two channels. When to throttle still
differs: a node goes by bytes a second, and the TiKV server by the number of busy streams. Each also still finds its own stalled clients.

These are µs for each call, as the least, median and greatest of 30 alternating runs, each on one core of a busy 32-core machine.

| | Before | After | Mean change of the pairs, with two standard errors |
|---|---|---|---|
| `BenchmarkRequestPath/unary` | 54, 94, 116 | 55, 95, 121 | +3% ± 7 |
| `BenchmarkRequestPath/batch`, of 64 | 157, 310, 387 | 147, 330, 409 | +7% ± 9 |
| `BenchmarkEcho/tls/256B` | 57, 99, 121 | 57, 100, 122 | +3% ± 8 |
| `BenchmarkEcho/tls/256KiB` | 1,270, 2,237, 3,118 | 1,348, 2,410, 3,203 | +8% ± 7 |

That noise could hide a few percent, so we also took profiles. The accounts take 0.4% of the batch's CPU, where the old counters did not show.
Reading frames takes 0.9% of the large echo's, against 1.1%. Allocations are unchanged.

**The lab's single requests.** `verify` sends through TiKV's Go client, in batches and with its back-offs. `bench` makes unary calls, and comes back
2 ms after a refusal. One transport would have changed the load of one of them, so they share only the requests. The package that plays `verify`'s
clients was called `witness`, and is now `clients`.

**Surge.** Its writers are processes on cores of their own, and exit with transactions open. The benchmark's check stopped at the first transaction
without an outcome, which in an overload is most of the run. So the check now also takes transactions in doubt, each of which must arrive whole or not
at all. Surge gains the checks of values and order, and a writer that leaves no record now fails the run. We did not make its rows scenarios of
`rangefeed bench`: a scenario's writers share one process and one client, wait for their transactions, and probe the oracle, so the load would differ.

## Left alone

The other repeated lines are generated code, imports, the methods that `container/heap` requires, and the set-up of tests.
