# Nothing grows with uptime

**Problem.** Nearly all our figures came from 15 s on a new cluster. A store left running at one write a second
[slowed quadratically](bugs/quiet-store-slowed-with-uptime.md), and no test could have noticed. So we wrote one that
lives for a week, and then read every role for state that is added and never removed.

## Truncating the shared Raft log

The log has since moved [out of Pebble](log-files.md), and needs no tombstones. The benchmark and the test remain.

Every 2 s a store deletes the records of its log that it no longer needs. It did so with one range tombstone from record 0. After each
new tombstone, Pebble's next read sorts all those of the memtable into fragments again, and a quiet store keeps one memtable for
about four hours.

`BenchmarkAQuietWeek` in `internal/store/replica` runs three real hosts with only the clock sped up, the leader on real Pebble. It writes once
a second and collects garbage. Once a minute it times the turn of an insert, which reads the engine on the loop. These are single runs on
a shared 32-core machine at a load of 50 to 120, so the p99 is mostly the machine's, and the bytes are the better guide.

| The turn: p50, p99, and the most allocated | In the first hour | In the second | In hours 9 to 24 |
|---|---|---|---|
| One tombstone from record 0 | 26 ms, 144 ms, 88 MiB | 285 ms, 1 s, 339 MiB | not run |
| One from where the last ended (`2050d0c`) | 0.42 ms, 3.6 ms, 731 KiB | 1.5 ms, 21 ms, 1.4 MiB | 2.3 ms, 18 ms, 3.5 MiB |
| Point deletes for up to 256 records, else one such tombstone. **Chosen** | 0.09 ms, 0.27 ms, 39 KiB | 0.10 ms, 0.63 ms, 39 KiB | 0.05 ms, 0.15 ms, 52 KiB |

We expected the second to be enough. It is linear and not quadratic, but still rises until each flush. Point deletes alone measured the same as
the third row, but on a busy store one turn would have to delete thousands of records. Pebble's `FlushDelayDeleteRange` would also bound the
tombstones. We did not try it, since it makes an idle store flush and rotate its write-ahead log every few seconds.

The whole week, with the chosen design:

| Hours | Turn, p50 | p99 | Most allocated | Heap | Disk | Goroutines |
|---|---|---|---|---|---|---|
| 0 to 1 | 91 µs | 273 µs | 39 KiB | 6.3 MiB | 18 MiB | 37 |
| 1 to 2 | 100 µs | 631 µs | 39 KiB | 8.2 MiB | 18 MiB | 37 |
| 2 to 4 | 111 µs | 836 µs | 39 KiB | 12.1 MiB | 23 MiB | 37 |
| 4 to 8 | 87 µs | 279 µs | 52 KiB | 12.6 MiB | 27 MiB | 37 |
| 8 to 24 | 51 µs | 146 µs | 52 KiB | 12.5 MiB | 33 MiB | 37 |
| 24 to 48 | 65 µs | 311 µs | 72 KiB | 12.4 MiB | 33 MiB | 37 |
| 48 to 72 | 78 µs | 355 µs | 229 KiB | 12.2 MiB | 33 MiB | 37 |
| 72 to 96 | 69 µs | 298 µs | 62 KiB | 12.1 MiB | 33 MiB | 37 |
| 96 to 120 | 91 µs | 523 µs | 62 KiB | 12.5 MiB | 33 MiB | 37 |
| 120 to 144 | 99 µs | 731 µs | 87 KiB | 12.4 MiB | 33 MiB | 37 |
| 144 to 168 | 105 µs | 978 µs | 62 KiB | 12.2 MiB | 33 MiB | 37 |

The heap is that of all three hosts, and the other two keep their data in it. It rises until the retention of four hours is full. The
goroutines are Pebble's and the test's, since a host has none. `TestATurnOfAQuietStoreDoesNoMoreWorkAfterAnHour` runs one hour of
this in `make test`, and compares bytes allocated.

## What else grew

| With | What | Now |
|---|---|---|
| Every peer that a store had met | A goroutine, and up to two connections | Closed after one to two minutes without use |
| The same | An entry that every turn and tick visited, and that was written to disk every 2 s | Forgotten once control has removed that store and no range here names it |
| Every store id ever given | The interval between a store's timestamps, and so checkpoint lag: 125 µs for each disk ever replaced. Capture's stream windows shrank likewise | Only stores that are in the cluster count |
| Every address ever dialled by control or capture | A gRPC connection | Closed when it has left the cluster and another is dialled |
| Every move that was called off | The empty replica on its target | Unloaded 10 s after its last message |

A store still remembers a live peer with which it no longer shares a range. That is bounded by the size of the cluster. Forgetting it would
need a new handshake, because both ends number their frames, and would lose a check on that peer's disk.

On real processes we replaced one store of three 30 times, each time on a new address, and waited two minutes. A store that stayed went from 68
goroutines to 143 before these changes, and from 61 to 63 after. Control and capture were the same before and after, so what the table says of their
connections is from reading the code.

## What still grows

- A store keeps a tombstone of a few tens of bytes on disk for each range that has left it, so that a late message cannot revive the replica.
- Control's roster, and each node's copy of it, has an entry for each store id ever given. It refuses more than 16,384.
- A node keeps a few hundred bytes for each consumer's certificate that it has seen since it started.
