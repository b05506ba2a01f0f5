# A load generator that is cheap

**Problem.** The generator shares 32 cores with the cluster, and on many machines must offer 250,000
commits a second. client-go spends goroutines on every transaction and was reckoned at about 250 µs each,
which is 5 cores at the reference load. We did not measure that again.

**Choice.** `internal/lab/lean`: transactions are state machines under one mutex, with one stream per store
and at most one message on it per `--linger`. Both timestamps still come from the oracle for each
transaction. Taking start timestamps in advance would save a round trip that real clients pay.

Measured for 6 s each against a stand-in server in another process, which answers at once. The machine
had 32 cores and a load average near 160, which makes batches larger than on a quiet one. CPU is the whole
process: making up the traffic, sending it, and keeping the ledger.

| Stores, ranges | Commits/s | Linger | µs per commit | Messages per commit |
|---|---|---|---|---|
| 9, 3,000 | 20,000 | none | 47 | 1.36 |
| 9, 3,000 | 20,000 | **1 ms** | 44 | 0.53 |
| 9, 3,000 | 20,000 | 2 ms | 39 | 0.37 |
| 400, 150,000 | 7,800 | 1 ms | 168 | 6.92 |
| 400, 150,000 | 15,600 | 1 ms | 121 | 4.92 |
| 400, 150,000 | 15,600 | 10 ms | 126 | 3.87 |

We had expected lingering to save most of the generator's CPU. It saves little of that, but 60% of the messages,
which the stores pay for too. With 400 stores there is next to nothing to batch. Giving each generator the
keys of a few stores would cure that, and was not built, because no real client is arranged so.

**What failed: a loop that was open all the way down.** The first version started every transaction when it
was due, and hung up on a store after 400 ms without an answer. Offered 20,000 commits/s on a machine so
busy that the cluster got a fraction of it, locks outlived their 3 s in the stores' queues, were rolled back
and were written again, and every hang-up sent the queue a second time.

| 10 s at 20,000 offered | Committed/s | Rolled back alive | Answers lost | Stores' cores |
|---|---|---|---|---|
| unbounded | 664 | 149,609 | 14,863 | 9.1 |
| at most 8,192 answers owed; a health check before hanging up | 3,457 | 135 | 84 | 3.6 |

These are single runs under different outside load, and the two changes were made together. The schedule
stays open: a transaction that waits in the generator has its latency running. But the bound is
back-pressure that stock clients do not apply, so the benchmark says nothing about how a store bears an
overload from them. It has since been removed: see [honest-generator](honest-generator.md).

**Skew.** Zipf 0.99 over ten million keys puts about 5.5% of the draws on one key, some 900 writes a second at the
reference load. A key that is locked for 10 ms at a time takes 100. Rather than lower the exponent, we flatten
the head (weight (k + 200)^-0.99), which keeps the long tail and leaves the hottest key 7 writes a second.

**An outage costs messages per range.** Calls for a range without a leader are parked, and one at a time
goes looking. Otherwise a lost rack would draw thousands of retries a second just while the survivors elect.
