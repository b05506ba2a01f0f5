# Comparing with MongoDB, etcd, PostgreSQL and Kafka

**Problem.** Our own figures say nothing about whether someone should use Rangefeed rather than the feed that their
database already has. And a comparison written by one side is easily tilted without meaning to.
[The results](../docs/comparison.md) are a page of their own; this is how they came to be measured so.

**Choices.**

- *Every system gets its ordinary client.* Our load generator has a leaner one than TiKV's, but no user would write with
  it, so Rangefeed is charged for TiKV's.
- *Each key is written once, and its value carries its number.* Skewed keys would have measured three ways of handling
  conflicts, and checking through a map would have limited a replay of millions a second.
- *The same offered rate, not each system's highest.* Latency at saturation measures a queue.
- *Two backlog rows for Rangefeed.* Reading capture's log against etcd's and PostgreSQL's storage shows a lead of 20 to 35
  times, but that is a log against a database. The like comparison deletes the log first.

**Tuning the peers changed the answer twice.**

Kafka's consumer, in thousands of changes a second, single runs on a shared 32-core machine at a load average near 150:

| Fetch size | 1 MiB, the client's default | 4 MiB | 16 MiB | 48 MiB |
|---|---|---|---|---|
| | 1,263 | 1,465 | 1,801 and 1,889 | 2,195 |

Our first guess, 4 MiB, would have cost Kafka a third of its speed.

PostgreSQL's replication stream drained 97,000 changes a second on the quiet machine, under half of what our stores do, and
the first draft said that we were faster. But the stream spent 10 µs of server CPU on a change, and decoding the same
slot in a query spends 1.6. That way it drains 450,000 a second, twice our rate. Both are now measured. On another
machine, a busy one, the stream did 205,000 to 246,000, so that row depends much on the machine.

**What we learned about Rangefeed.** Most of its latency in key order is the commit, not the feed: 12 ms of 16, where
etcd's whole path takes 3. Reading history from the stores costs 18 µs of CPU a change, three times etcd's, and has not
been profiled.

**Not done.** PostgreSQL with synchronous standbys, a network between the nodes, and each system's highest rate.

## With two-phase commits

These were the figures at `56dcc19`, at 5,000 transactions a second through TiKV's client, on 32 quiet cores where an fsync took 0.13 ms.
Times are in milliseconds and CPU is in microseconds a change. Each is the median and range of three rounds of 4 s.

| | Commit p50 | Commit p99 | Event p50 | Event p99 | Servers' CPU | Clients' CPU |
|---|---|---|---|---|---|---|
| Rangefeed, `order=key` | 11.9 (11.4–13.1) | 35.5 (25.5–103) | 16.2 (15.4–17.6) | 43.4 (33.8–136) | 489 (488–528) | 297 (288–338) |
| Rangefeed, commit order | 11.3 (11.2–13.8) | 19.8 (19.3–29.5) | 29.3 (29.1–34.5) | 45.3 (42.8–59.0) | 490 (477–511) | 290 (285–318) |

The key-order load was the first on a new cluster, which may be why its p99 varied so much.

## MongoDB

A trial at `ee6a5eae` raced nine stores against three shards of three members, on 32 quiet cores. At 30 transactions a second, the median from send to event
was 26 ms (22–27) for Rangefeed, 889 (844–895) for MongoDB, and 40 (37–43) when MongoDB was nudged every 10 ms.
The highest rates with a p99 under 250 ms were 8,192 transactions a second against 304. So the comparison gained a light load, which is the only one that MongoDB gets.
It uses release 7.0.34, which did better under load than 8.0.23 and 8.3.7. The trial's search for peaks and its faults were not kept.

**Tuning the peer changed the answer a third time.** With a nudge every 2 ms, MongoDB's median fell from 40 ms to 22, for twelve cores. That is now the default.
We had aimed for a fivefold lead. Against the old setting, our 9.2 ms at 5,000 a second would have been 4.3 times sooner. Against the new one it is 2.4 times.

## Where the time goes

With sequenced commits (`9e126661`), p99 from send to event fell from 45 ms to 13.3. We wanted at most 25, and hoped to pass etcd's 7.6.
To find the rest, we took out the deliberate waits one at a time. The builds alternated three times on 32 quiet cores, for 2 s each, at 5,000 a second in commit order.

| Build | Commit p50 | Event p50 | Event p99 | Servers' CPU | Client's CPU |
|---|---|---|---|---|---|
| Unchanged | 7.4 (7.3–7.5) | 9.2 (9.1–9.3) | 13.3 (12.2–14.5) | 543 | 189 |
| The client has one connection to a store, and TiKV's `basic` batching | 7.4 (7.3–7.5) | 9.2 (9.0–9.2) | 13.4 (12.8–14.5) | 506 | 145 |
| Capture does not rest after a seal | 7.4 (7.3–7.4) | 8.5 (8.4–8.6) | 12.5 (12.3–15.5) | 540 | 189 |
| The stores do not pace their turns | 5.6 (5.6–5.8) | 7.1 (7.1–7.3) | 10.9 (10.9–12.4) | 687 | 200 |
| All three, and the oracle does not space its answers and fences | 5.1 (5.0–5.2) | 5.9 (5.7–5.9) | 10.4 (9.6–11.6) | 683 | 156 |

Four fifths of the time is the commit. The stores' pacing costs 2.1 ms, capture's rest 0.7, and the oracle's spacing about 0.5. The client's batching costs nothing.
Even with no waits, p99 stays above etcd's, so that goal needs fewer steps in a row and not shorter timers.

None of these was adopted. Without pacing, the servers use 27% more CPU. Capture's rest protects it from hundreds of stores and readers, and its effect on p99 is within the spread.
The client's change saves 23% of its CPU and is worth another look, but it has not been tried with large scans or in an overload, where one connection may hurt.

The same run was to renew every table of the comparison. It lost them, because our new loop over a system's live feeds panicked on Kafka, which has none.
We had tried that change only on Rangefeed and MongoDB.

## Again at `d19d1efd`

The manual now has three rounds of this build. The machine's cores waited 154, 6 and 37 s for their host in those rounds.

At 5,000 transactions a second, Rangefeed's event p50 went from 11.5 to 15.1 ms, its p99 from 15.6 to 20.4, and its CPU from 454 to 362 µs. etcd's p50 went from 2.6 to 2.9, and PostgreSQL's from 0.71 to 0.75.
So Rangefeed slowed by more than they did. The two builds were not run in turn, and the cause has not been looked for.
