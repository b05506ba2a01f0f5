# Floods of calls and frames starved stores and capture nodes

**Symptom.** One client kept 500 unary calls open on each of 32 connections to each store, and held the checkpoint for 3 to 11 s, with elections. Nearly anything that is cheap to send did as well or better,
at a store or at a capture node: health checks, calls of no method, calls that are reset, pings, settings and HTTP requests. Those held it for as long as they lasted.

**Causes.** Go has no priorities, so a node's own goroutines wait behind all that clients have made runnable. Profiles and traces showed four ways to make many.

- Only control paced its clients. Elsewhere each connection's reader ran for 10 ms at a time, and started a goroutine for each call.
- One turn of a store's loop answered or refused thousands of unary calls. All their goroutines woke at once and queued for the ledger's mutex, which the loop needs for each answer.
- Busy batch streams took turns by the scheduler's rounds. While the loop had one core, rounds went by quickly on the other, so each turn of the loop was handed more to queue and refuse than the last.
- Connections were accepted as fast as they came.

**Fix.**

- Clients [take turns](../../internal/node/turns.go) on every node, and an HTTP request takes a whole turn. A store counts frames in place of bytes: 1 KiB and its length for one that is for another call than the last,
  and next to nothing for more requests on the same stream. So TiKV's Go client, which has one stream on each connection, seldom waits. A store reads only 2 KiB beyond the present frame.
- With over 256 calls open on a store, [four for each core](../../internal/store/tikv/turns.go) go on to reply in a round. A connection's only stream does not wait.
- A busy stream's turn now lasts until the loop and then the scheduler have come round, and there is one for each core where there were two. A connection has one stream in that line at a time, and the wait does not count as the client's stall.
- A node accepts four connections in a round.

This is the checkpoint's greatest age in `internal/lab/surge`, with three stores on two cores, and control and capture on a third. The machine's other cores were busy. Floods lasted 6 to 10 s, and most figures are of one run.

| `-attack`, on 32 connections to each node | Before, s | After, s | On 1,000 connections, after |
|---|---|---|---|
| `unary` | 3.1 to 11.0 | 1.0 to 1.7, in eight runs | 1.6 on 500, 1.5 on 2,000 |
| `status`, in batches | 3.8 | 1.1 | **2.0** on 500 |
| `health` | 7.0 | 0.3 | 0.6 |
| `refused` | 7.0 | 0.3 | |
| `resets` | 7.0 | 0.4 | 0.3 |
| `pings` | 6.3 | 0.3 | 0.6 |
| `settings` | 6.4 | 0.4 | |
| `http` | 6.0 | 0.3 | 0.3 |
| `connections` | 2.0 | 0.3 | 0.4 |
| `health -aim capture` | 7.0 | 0.1 | 0.1 |
| `pings -aim capture` | 6.0 | 0.1 | |

With a core for each store, the unary calls gave 0.3 s.

**Cost.** In a flood, an honest client's calls wait their turns among the connections. Without one, two runs of each build showed little:

| | Before | After |
|---|---|---|
| Unary reads a second, 128 open on one connection to each store, with a core for each | 39,800 and 40,300 | 41,300 and 38,800 |
| The same beside 2,000 commits a second | 20,700 and 21,300 | 21,800 and 17,600 |
| Commits a second of 8,000 offered by TiKV's Go client, with three stores on one core | 2,434 and 2,085 | 2,679 and 2,385 |

**Failed attempts.** Turns at the sockets alone left unary calls at 2.0 to 3.8 s. With turns to reply too, but four calls in a turn where there are now two, one run of three had 4.4 s and 135 elections. We did not find out why.
Turns that waited only for the loop did harm to stores with one core each: checks of status in batches gave 1.6 to 2.3 s, where they had given 0.6 to 1.2. With the scheduler's round too they give 0.8.
While a store read 32 KiB at a time, the calls that waited in its buffers were charged, so 1,000 connections were dropped again and again. What each had left in its buffer then took no turns, and the age was 12 s.

**Left.** Floods that write still use up the stores' cores, so locks are pushed, and the age is over a second. On shared cores the row "unary calls" therefore keeps its mark.
Under floods of reads or of abandoned locks, only a half to two thirds of the honest load commits. TLS handshakes are paced only as they are accepted. With 3,000 at once and no certificate, at a node with one core, the age was 0.3 to 0.9 s, and a new connection waited for up to 1.8 s.
In plaintext, a connection that has made one of a node's calls takes no turns.

**Tests.** `turns_test.go` in `internal/node` and in `internal/store/tikv`. On real processes, the rows "calls that are reset" and "pings of a capture node" of `internal/lab/surge`.

**Under TLS.** We later gave a copy of that program certificates, with a writer's for the attacker, and ran each flood once for 6 s on 32 connections. The honest writer used `client/kv`, and the machine was busy. Every history was right, and no flood caused an election.

| `-attack` | The checkpoint's greatest age, s |
|---|---|
| `status`, `reads` and `unary` | 1.5, 1.3 and 1.1 |
| `health`, `refused`, `resets`, `pings`, `settings`, `http` and `connections` | 0.2 to 0.5 |
| `health` and `pings` at a capture node, and `http` at control | 0.1 to 0.3 |

The honest load committed in full, except [under the reads](a-flood-of-reads-had-writers-shed.md). In two runs the timestamps began ahead of the clock, which can have hidden up to a second.
The exemption in plaintext is [documented](../../docs/security.md), and gives an attacker nothing: there anybody may act as a node or an admin, and could remove the stores.
