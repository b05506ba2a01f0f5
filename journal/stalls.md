# A consumer that stops for 150 million changes

**Problem.** One of three consumers stops reading. Nobody's memory may grow with the backlog, and the consumer must
catch up at five times the live rate from capture's log, or three times from the stores.

**Design.** A consumer is a cursor, so a stalled one holds a position and a socket. That needed no change. What the
full size showed was in the load generator and in the replay from the stores.

All figures are from one 32-core machine shared with other work, with 9 stores, 3,000 ranges and transactions of 100
small values. The long runs kept their data in memory (tmpfs), so they say nothing about disks.

## Getting the backlog there

At first an overload committed nothing. The guess was that each transaction spread over 100 ranges. It never did: the
generator [counted calls and not keys](bugs/wide-overload-committed-nothing.md).

| 3,000 commits/s offered to 3 stores, load average 120 to 175 | Committed a second | p99 lag | Elections |
|---|---|---|---|
| Before | 3 to 34 | 13 s | 32,000 |
| After | 970 to 1,860 | 0.5 s | none |

Two generators, each with that bound, were worse on the starved machine: transactions were rolled back again. The store
cannot protect a client that queues more than a lock's life of work on its own connection.

## The full size

`bench --scenario stall-small-disk`: 300,000 changes a second, `--disk 256MiB`, so nearly all comes back from the
stores. The load average was 50 to 96. The history check was clean over 193.6 million changes.

![Lag over time](../docs/images/stall.svg)

| | Before | Stalled, 500 s | Catching up | After |
|---|---|---|---|---|
| The other consumers' p99 lag, ms | 23 | 397 | 94 | 35 |
| Commit p99, ms | 22 | 8,508 | 70 | 31 |
| The same in the median second | 18 | 25, rising to 39 | 35 | 32 |
| Largest capture node, MiB | 251 | 310 | 422 | 276 |
| Largest store, MiB | 245 | 355 | 488 | 425 |

The consumer woke to 149.1 million changes and caught up in 108 s: **1.68 million a second, 5.6 times the live rate**,
with at most 282 ms between checkpoints.

Two figures miss. For about a minute of the stall the machine's load rose from 55 to 96, the cluster fell behind the
offered rate, and the generator shed 9,000 transactions. That minute is the whole p99 of its window. And commit p99 while
catching up was more than twice that of the windows around it, against a goal of a quarter more. The median second did not
get worse, and a machine this busy cannot say whether the worst ones were the replay's doing.

The stores' memory crept from 291 to 355 MiB in this stall. In the longer one below it did not: 348, 350, 346, 357 and
336 MiB in successive 200 s.

## From the log

| | Load average | Backlog | Changes a second | Times live | Longest gap | Capture, MiB |
|---|---|---|---|---|---|---|
| `stall-capture-dies --rate 1500 --duration 1010s`, killed 12 s into the catch-up | 115 to 200 | 108 million | 1.34 million | 8.9 | 485 ms | 391 |
| That cluster restarted, and a Go reader from timestamp 0 | 115 | 155 million | 5.9 million | 40 | 26 ms | 399 |

The first run was overloaded throughout, at 1,070 commits a second, so its lag and latency mean nothing. Its history was
clean, which shows that the death lost the consumer nothing. The second row is a small program and not a scenario.

## Making the replay faster

The first replay from the stores ran at 1.7 times the live rate, with capture and the stores mostly waiting for each other.

- **Fetching the next slice meanwhile.** Side by side at a load average of 150, 313,000 changes a second became 338,000.
  That is little more than noise. It was kept, since it uses only memory that nobody is waiting for.
- **Seeking only past hot keys.** A scan sought after every 16 unwanted versions, to pass a hot key. Among keys with one
  version each, that passed nothing, and seeks were half of a scan's CPU. Before this, a new capture node replayed a
  cluster of 150 million changes at 220,000 to 800,000 a second as the load average fell from 120; the full run above came after.
  The two were not measured side by side.

## The smaller cases

With 3 stores at 2,000 commits a second, for 40 s, on disk, at a load average of about 165. Both histories were clean.

| | Capture, MiB | Largest store, MiB | p99 lag before and during, ms |
|---|---|---|---|
| 1,000 stalled connections | 364 | 274 | 501, 973 |
| A paused capture node, which then woke | 291 | 273 | 312, 733 |

Memory held. The lags are the machine's: the two ran at once, and commit latency moved with them. Neither has been measured at
the reference load. Huge transactions have [their own entry](large-transactions.md).
