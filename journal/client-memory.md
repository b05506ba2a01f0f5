# Bounding what clients make a store hold

**Problem.** [One 25 KB message took a store to 4.8 GiB](bugs/one-message-takes-gigabytes.md). Reading the code showed
more ways to the same end. gRPC buffers and decodes a message of up to 256 MiB before a handler sees it, on each of any
number of streams. An empty mutation takes two bytes on the wire and about a hundred once decoded. And the one defence,
to stop reading a stream that was too far ahead, made an overload worse: the commits that release locks were stuck in
the socket behind the prewrites that take them.

The limits are in [deploy.md](../internal/memaccount/doc.go). Only the design below was built.
The alternatives were ruled out by argument, and have no figures.

## Requests: skip, rather than wait

A stream that waits for room is not read, and each such stream holds a window of 2 MiB in gRPC. So we never wait. The
server reads a message from gRPC's transport in pieces, and walks the batch's framing itself. It learns each request's
kind and length before its body. If there is no room it skips the body, and keeps the kind and the id. Before decoding
it counts the request's fields, and charges for what they will become.

The price is two methods of gRPC's transport stream that are exported but not promised. Every test of the package goes
through them, so an upgrade that removes them cannot go unnoticed. Counting bytes at the socket would need no such
thing, but cannot tell a commit from a prewrite, nor know when gRPC has dropped a cancelled stream's bytes.

Large requests, small ones and those that end transactions have separate limits. With one limit, a bulk import would
have had its neighbours' commits refused.

## Refusals: late

A refusal is cheap, but a client that retries after 2 ms asks for 500 of them a second for each transaction that waits.
Holding it for 500 ms makes that two, whatever the client does. The delay is the same for all, so a stream's refusals
are a queue of 16 bytes each, with one timer.

## Replies: ask while reading, and start again

A reply's size is not known until it has been read. Setting aside the worst case, 4 MiB for a Get and 192 MiB for a
scan, would let few small reads run at once. A small fixed allowance with a second try would cost every ordinary scan
a second confirmation of its leader. So a read asks for room as its reply grows, which costs nothing up to 1 KiB. If
it is refused it drops what it has, closes its snapshot, and waits to be submitted again with room set aside.

Once 16 reads of a connection are waiting, further ones join them untried. Otherwise a client that never reads could
still have the store fetch 64 GiB of values, only to drop them.

A reply stays charged until gRPC hands its buffer back. That a handler has returned, or that `Send` has, says nothing:
gRPC keeps the bytes until the client's window opens. For the same reason a stalled client loses its connection, and
not only its stream.

## Figures

Three stores on a shared 32-core machine with a load average of 25 to 80, so times are rough.

| | Before | After |
|---|---|---|
| Two clients each ask for 600 values of 4 MiB, and one never reads: the store's peak resident memory | 8,664 MiB | 932 MiB |
| The same: time until the other has all 600 | 4.0 s | 3.1 s |
| 6,000 commits/s, two runs of 10 s each, alternately: store µs per commit | 488, 542 | 444, 492 |
| `bench --scenario largest-values --stores 3 --rate 1000`, one run each: time to commit | 22.8 s | 17.1 s |
| The same: the largest store's memory | 1,881 MiB | 1,011 MiB |

The difference in CPU is within what the machine's load explains. It shows only that small calls are no dearer.

## Garbage: a limit that follows the live heap

Bounding what is held did not [bound the process](bugs/garbage-of-unread-replies.md). These are peaks in MiB, on six cores of a busy machine,
of the three attacks in `internal/lab/hostile` that passed 1,536 MiB, where the test kills the store.

| | Gets on 600 connections | Unary gets on 1,000 | 100 gets of 8 keys |
|---|---|---|---|
| A percentage of 100 to 400, chosen every 2 s | killed | killed | killed |
| `GOGC=100` | 1,286 and 1,504 | killed | 1,005 |
| The percentage, and a soft limit (three runs) | 1,047 to 1,060 | 1,015 to 1,055 | 953 to 1,059 |

We first blamed only the stale percentage. But the live heap itself reaches 670 MiB, since a read copies a value twice before it can ask
for room, and twice that is too much. A fixed limit was ruled out by argument: a store with many ranges or locks may need more than any figure
that we could choose, and would then spend half of its CPU on collecting. So the limit is 1 GiB, or half as much again as the live heap.
Below about 450 MiB of live heap it changes nothing in a steady state. Above 680 MiB the collector runs twice as often as it did.

## What is not bounded here

- gRPC accepts a window on each stream ahead of our reading, which [has to be 2 MiB](bugs/clients-took-gigabytes-past-the-door.md). We never wait
  for room, so windows fill only while the store is short of CPU. They are bounded by 256 MiB in all, apart from this ledger.
- Each open call has up to about 64 KiB of stacks and buffers that are bounded by the count of calls, not by bytes.
- A connection that reads just fast enough not to be cut off keeps its share. Many of them slow others' large reads,
  though not their small ones, nor their writes.
