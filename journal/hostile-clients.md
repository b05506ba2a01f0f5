# What a client can do to control and capture

**Problem.** No client without the admin role may stop a node or hold the checkpoint. We knew that one could
[run the oracle ahead](bugs/batches-ran-the-oracle-ahead.md). So we read the handler of every endpoint that a writer, a consumer or a monitor may call
on these two roles, wrote a client for each weakness that we suspected, and ran it against the built binary.
[client-memory.md](client-memory.md) does the same for stores.

## Figures

One control node, three stores and a capture node, in plaintext, on a shared 32-core machine at a load of 80 to 100. Each is one run of 10 s.
*Gap* is the longest time between two checkpoints at an ordinary reader, which is about 20 ms with no such client. Memory is the peak resident size.

| One client | Before | After |
|---|---|---|
| Asks for 131,072 timestamps at a time, on 256 streams | Timestamps 31 s ahead. Others' p99 226 ms; gap 264 ms | 2 ms ahead. Others' p99 4 ms, and 5 ms for batches of 1,000; gap 81 ms |
| Asks for one at a time, on 30,000 streams | Gap 1.3 s, and 2.6 s in a run with only the other fixes | Gap 231 ms. Other clients still wait up to 1.6 s |
| The same, with three control nodes | Gap 627 ms | Gap 333 ms |
| The same, at a node that forwards to the oracle | Gap 569 ms; the oracle at 594 MiB | Gap 401 ms; 112 MiB |
| Sends 5,000 scans of all 3,000 ranges, and reads no reply | Control at 6,836 MiB; gap 7 s | 519 MiB; gap 39 ms |
| Sends four scans of eight million empty spans at a time | Control at 4,449 MiB | 89 MiB |
| Acknowledges 512 long names in a loop | etcd's database at 408 MiB. In a longer run [the cluster stopped](bugs/acknowledgements-filled-etcd.md) after 68 s | 16 MiB, as when idle |
| Stalls 500 feeds on values of 4 MiB | Capture at 1,793 MiB | 450 MiB |
| Reads 2,000 feeds of 64 prefixes in key order | Gap 254 ms; 240 MiB | Not changed: 399 ms; 241 MiB |

## Timestamps: smallest first

A lower limit on a batch would not do, since more streams make up for it. A token bucket in front of the oracle would bound the lead, but it is one
queue, in which an honest batch waits behind all the greedy ones. A bucket for each client needs to know who is who, which plaintext does not say.
These were ruled out by argument.

Instead the oracle serves a batch of more than 64 only once it fits within 2 ms of the physical time, and the smallest first. To delay a batch of
1,000, a client must fill every millisecond with smaller ones, which takes over 250,000 requests a second.

We had not expected single timestamps to matter. But 30,000 goroutines queued on the oracle's mutex, and a store's request waited behind them all.
Clients now queue on a mutex of their own first, so the oracle's has at most one of them waiting.

## Memory: charge the connection, and close the largest

`internal/node` charges each client's connection for its open calls, its requests as they would be once decoded, and its replies until gRPC has written them.
When all clients together pass the limit, the connection that holds the most is closed. It is one mechanism for every endpoint, present and future.
Making calls wait for room would let a client that never reads stop the others, and a share for each connection would have to be too small for one
honest scan of 150,000 ranges.

gRPC's limit on a message is one for all callers, and control must accept a store's report on thousands of ranges. So a meter follows the HTTP/2 frames
of a client's connection, and closes it when its unfinished requests pass 1 MiB. A store reads gRPC's transport itself, which allows a proper refusal,
but here that would mean replacing every generated handler.

The first version still let 500 stalled readers take 1,218 MiB. They all read their 4 MiB from the disk before any was charged. Such reads now take turns.

## Found by reading only

- A reader in key order copies the whole frontier when the checkpoint is late, under the lock that the stores' streams need. Readers now share a copy.
- Listing consumers fetches all 4,096 from control, whatever the caller may see. Four lists are now fetched at a time.
- A sink's report was stored with any fields that this version does not know, of any size.

## What is not bounded here

- The charges are estimates. A node at its limit of 256 MiB for clients was resident at up to 820 MiB, with 30,000 open streams.
- CPU is not shared out among clients, so a flood of small calls slows the others. At control it [takes turns](bugs/a-flood-of-lookups-stopped-the-oracle.md) with the oracle.
- A crowd of small connections can get a larger honest one closed.
  Neither this nor the first breaks a promise. [The limit](../docs/security.md) is on the charges, and that page gives the resident size too. With certificates a crowd loses its own
  connections, as `TestAClientCannotHaveOthersDroppedBySpreadingItsCallsOverConnections` shows. In plaintext nothing tells a crowd from many honest clients, and its owner may do everything anyway.
- An audit or a snapshot of all keys holds a route for every range. Only the limits on their number bound that, and it was not measured at 150,000 ranges.
