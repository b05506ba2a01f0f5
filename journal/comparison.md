# Comparing with etcd, PostgreSQL and Kafka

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
