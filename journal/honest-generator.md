# A generator that does not shield the cluster

**Problem.** The benchmark hid two ways in which the cluster collapsed. Its generator kept at most 8,192 answers
outstanding, a brake that no user's client has, and its Zipf law had a flat head, so that no key was hot.

**Choice.** The brake is gone, and the reference load is otherwise as it was. The harsh clients are scenarios of their own
([docs/benchmarks.md](../internal/lab/bench/scenarios.md#harsh-clients)). These decisions shape their figures.

- **Back-off is copied from client-go's source.** We had assumed that it honours `backoff_ms`. It does not: after
  `ServerIsBusy` it sleeps 1 to 2 s, doubling to 10 s, whatever the store suggests.
- **An overload has an end.** Its transactions try for 10 s, but not past their window. Otherwise the backlog would go on
  arriving for ten more seconds, and no store could be calm two seconds after "the end".
- **Resent prewrites queue apart inside the generator.** They still go out as fast as the stream takes them. In one queue,
  a commit would wait behind the retries of thousands of clients that in life are other processes.
- **Stock clients use `txnkv.NewClient`,** because `client/kv` shortens the back-offs of the whole process.
- **A frozen cluster still yields a report.** A writer that gives up records a timestamp from before its oldest open
  transaction began. The history is checked up to there, and the run fails as incomplete.

**What failed: the old timeout.** We tried the generator against stores patched to refuse 96% of prewrites, at 105,000
transactions a second. The stores fell over 3 s behind in reading their streams, so every call timed out and was sent
again. Each might then have been applied, so each had to be rolled back too. A call's timeout now leaves out the time that the
store takes to reach it, up to client-go's 30 s. The search for overdue calls also went through all that were in flight, and
took a quarter of the generator's CPU; it now goes in the order of sending.

| About 25 s into the overload | Calls taken for lost | Rollbacks sent |
|---|---|---|
| Every call times out after 3 s | 1,844,000 | 903,000 |
| Time in the store's line does not count | 26,000 | 16,000 |

**How much one generator can offer.** Against such stores, with back-off, one generator started all of 12,000 a second for
40 s and all of 15,000 for 60 s, on 1.3 to 1.5 cores and under 1 GiB. At 28,000 it shed a sixth. With retries after 2 ms it took
330,000 refusals a second on 2.9 cores. So an overload gets a generator for each 15,000 a second with back-off. It gets one
for each 30,000 without, where more would only take cores from the stores.

These are single runs at low priority on 32 cores with a load average of 40 to 160 from other work. No run on that machine
started all of 105,000 a second; the best started 76,000. The report therefore says what was shed, what was started late, and
for how long a generator was saturated.
