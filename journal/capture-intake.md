# Capture's intake

**Goal.** A million changes of 250 bytes a second for each core, from 400 streams. **It is not met**: a quiet machine gives
about 620,000.

**Design.** Changes are not ordered on arrival. A block from a store is kept as it is, with a list of timestamps and
offsets that holds no pointer. A seal radix-sorts the entries at or below the checkpoint and copies each change into a
frame. After a seal the sealer rests for as long as it took, from 1 to 10 ms, since each of 400 watermarks can raise the
checkpoint and each seal wakes every reader.

**Measured** by `BenchmarkSimulatedStores`. The stores are **simulated**: another process speaks the real protocol over
loopback, a frame every 25 ms from each store, with no Raft or disk behind it. The CPU time is all of capture's, from
its sockets to a cursor, with the log's writes. Lag is from a change's timestamp to its delivery. These are single
runs of 6 s, on a 32-core machine that other work kept at a load average of 100 to 150, so they are rough.

| Stores, ranges | Offered a second | Delivered | For each CPU second | Lag p50 / p99 | `GOMAXPROCS`, `--memory` |
|---|---|---|---|---|---|
| 400, 150,000 | 500,000 | all | 274,000 | 37 / 107 ms | 32, 1 GiB, before chunks had their lists |
| 400, 150,000 | 500,000 | all | 345,000 | 29 / 45 ms | 6, 1 GiB |
| 400, 150,000 | 1,000,000 | 979,000 | 494,000 | 231 / 479 ms | 6, 1 GiB |
| 1,000, 375,000 | 313,000, one shard of four | all | 173,000 | 29 / 102 ms | 8, 2 GiB |
| 1,000, 375,000 | 1,250,000 (625,000 commits) | 1,092,000 | 322,000 | 1.6 / 1.8 s | 8, 2 GiB |

The last row is falling behind, and with 1 GiB it overflowed its spill: that load needs shards.

**Where it goes**, in the first row: 31% is the scheduler waking goroutines for 16,000 messages a second, 39% reading and
decoding them, 16% sealing and 4% writing. The cost follows messages more than changes, so the next step is fewer
frames from each store, and not a faster sort.

**What failed.** The first run never caught up; see [the bug](bugs/stream-windows-outgrew-memory.md). It also showed
that overload sustains itself. Once intake waits for the spill, every stream moves at the same pace, so those that hold
the checkpoint never gain, and everything keeps going through the disk. The last part of the memory is now kept for
blocks in the older half of what waits. That has a unit test, but its gain under load was not measured.

**On a quiet machine**, 32 cores that ran nothing else, with `-cpu 3`, 400 stores and 1,000,000 changes a second offered:
all were delivered, at **619,000** for each CPU second (609,000–653,000 in three runs of 4 s), with a p99 lag of 57 to 68 ms.

**A wrong guess.** A profile put a tenth of the time in the sort's first look at each record, which looked like cache
misses. Loading 64 records ahead (`45253ab`, since removed) gave 629,000 (572,000–632,000) in runs alternating with
those: nothing.
