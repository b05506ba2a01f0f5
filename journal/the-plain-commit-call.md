# The plain commit call

## The problem

The default commit was a prewrite of TiKV's protocol with a marker, written five times, and its outcomes were told apart by English text. At the size of 400 stores, over half of a store's CPU went to gRPC, sockets and waking threads.
The benchmark had a cheap writer of its own, which users could not import. Python made 313 commits a second.

## What was chosen

- **An upgraded HTTP connection with frames of a fixed form,** and one byte for the outcome. The store decodes a part into the same request as before, and charges, refuses and holds it with the same ledger.
- **The loop reads and writes these connections itself** while it has time to rest, with the code that it uses for its peers' frames.
- **Every part still answers.** If only the first did, each commit would wait for one fixed store's stalls. That has not been timed.
- **A few reads go the same way,** once. At any obstacle they are left to the older code, so that locks and large replies are dealt with in one place.
- **A store that answers 404 gets parts in TiKV's protocol.** No format between nodes changes, so this does not wait for a cluster version.
- **A part is not sent again to a store that is only silent.** Probes ask the other replicas who leads, and silence is counted in the writer's own sweeps. The old generator hung up on every store that it had been too starved to hear, and sent everything again.
- **Python's and Java's threads share one request for timestamps,** and send their parts without a thread for each.

Two smaller changes came with it. A turn of the cadence waits up to half a period for its own sync, and Pebble gets bursts of up to 1 MiB in key order.

## What it gave

All figures are from 32 cores, old and new in turn. "Before" is `c8955f36`. "After" is `b80fd105`, which has other changes of the same day too, and **no change was timed by itself.**

`journal/writers/as-if-400.sh` gives 27 stores the pace of 400. Then `journal/writers/row.sh --stores 27 --racks 9 --ranges 10125 --rate 16875 --captures 2 --consumers 1 --duration 7s --generators 48`, three runs each. The host took much of the first pair's time.

| | Before | After |
|---|---|---|
| The stores' µs for a commit | 882 (881–914) | 664 (624–705) |
| Commit, median in ms | 66 (65–83) | 58 (57–62) |
| From send to checkpoint, median | 95 (92–151) | 90 (88–96) |
| The generators' µs | 316 (277–319), with the bench's own writer | 325 (320–328), with `client/kv` |

The aims were 580 µs and 65 ms. The median lag rose from 26 to 30 ms, and the rest of that gap is the wait for a beat.

These are single runs of `journal/writers/time.sh`, with two keys in each transaction. HTTP's CPU includes the feed's share.

| Commits a second, and the writer's µs for each | Before | After |
|---|---|---|
| Python, `write`, 64 threads | 272; 3,953 | 2,191; 441 |
| 256 threads | | 2,877; 411 |
| 64 threads, values of 20 KB | | 1,263; 584 |
| One thread | | 151; 2,603 |
| Python, `update` with two reads, 64 threads | 220; 4,912 | 847; 1,142 |
| HTTP with an `id`, 64 connections | 3,236; 1,054 | 3,042; 575 |
| 256 connections | | 7,684; 427 |
| Java, `write`, 64 threads, at `b77ee607` | 510 µs in an earlier measurement | 6,662; 243 |
| 256 threads | | 17,807; 170 |

A lone Python thread still pays for one call of gRPC for each commit's timestamp, which is most of its CPU.

**The peak did not reach 80,000.** Offered that on twelve stores for ten seconds, the cluster committed 47,700 on a busy host. With admission's window and a turn's work four times as large it committed 61,700 and 69,800, at 250 and 228 µs.
The stores then used 1.3 cores each, so the loop is the limit. The wider window was not kept, since nothing has shown what it does to the checkpoint in an overload.

## What was wrong at first

A writer bears a longer silence from a store to which it is sending much, since a narrow link needs the time. That allowance first went by all unanswered bytes, which grow fastest when the store is frozen.
Under load the writer then took 3.2 s to look for the new leaders, and no test saw it, since those send little. It now goes by the largest call.

`rangefeed bench --scenario silent-store --stores 9 --ranges 900 --rate 12000 --consumers 1 --duration 4s`, three runs each, in ms:

| | By all bytes | By the largest call |
|---|---|---|
| Commit p99 while the store is silent | 2,600 (2,487–2,804) | 512 (479–523) |
| Writes resumed after | 3,510 (3,505–3,524) | 863 (823–868) |

## What it costs

- **Two-phase commits in the bench now go through TiKV's client,** at 600 µs each against 180, so one machine can offer only about 10,000 a second of those.
- Polling costs a system call for each lively connection in each turn, for at most 256. One `epoll_wait` would do, but the sockets would have to leave Go's poller, and other systems would need a second path.
- A Java `Database` on a `TiSession` still speaks TiKV's protocol, since the session has its own ways to dial and to trust.

## Not done

Leaving out the marker beside a commit, which an earlier trial put at 8% together with the sorted bursts, and fewer copysets. The first changes how a commit is found, on which the log of decisions rests.
