# Cheap steps toward a quicker commit

A commit cost the stores about 725 µs of CPU, mostly in waking threads, and each request for a timestamp first waited
for the client's previous batch. A prototype with a dozen local changes had reached 500 µs, and a p99 lag of 57 ms in
place of 85. We tried six of those changes one at a time. **Two were worth taking by themselves, and are in the product:
overlapping batches of timestamps, and timer slack.** Neither moves the lag of the reference load.
[A later entry](store-cpu.md) took bursts too, and had the loop read its sockets in another way.

One run of `verify --seed 4235822753`, with both and
with bursts for Pebble, failed `returns-to-calm`: commits took 827 ms after the faults, and 186 ms before them. A second run,
without bursts, failed `recovers`: transactions at the size limit did not get their locks in time. Both runs shared
three cores with other work, which is the likely cause, but we did not run the old code beside them.

All figures are from `rangefeed bench` on a VM with 32 AMD EPYC cores, on disk, with two-phase commits, and before
followers learned to append without stepping Raft. The variants took turns in three rounds of 7 or 8 s. Every history
was clean. Times are in ms, and each cell has the median and the range unless it lists the runs.

## Several batches of timestamps in flight

Six stores and 100 ranges took 1,000 commits a second, with 12 ms added to every round trip by
`bench --round-trip`.

| Batches | Commit p50 | Commit p99 | Lag p99 | Send to checkpoint, p50 | p99 | Stores' µs | Control's µs |
|---|---|---|---|---|---|---|---|
| One | 159 (158–160) | 486 (466–611) | 174 (165–192) | 268 (267–268) | 626 (609–801) | 2,202 (2,192–2,475) | 603 (593–686) |
| **Up to four** | 125 (125–125) | 347 (317–377) | 142 (138–150) | 223 (221–223) | 477 (440–487) | 3,418 (3,377–3,646) | 711 (694–767) |

The stores use half as much CPU again at this low rate, probably because transactions no longer reach them in clumps.
We did not measure a high rate at this distance.

A control node serves one request of a stream at a time, and each request costs a round among the control nodes. So
each batch in flight has its own streams, and control is unchanged. Promise 11 holds as before, because a batch is
still formed only of requests that have already been made. Answers are delivered in order.

One batch at a time also protects the oracle: the slower it is, the fewer messages it gets. `pdconn.Overlap` keeps that
property. It takes the quickest answer so far for the distance, and adds any time beyond that to the gap between
batches. A client that has once had an answer within 4 ms never overlaps. The quickest answer is never forgotten, so
a client gains less than it could if the oracle moves farther away. Stores, capture nodes, the stock PD client and the
Python and Java writers are unchanged.

## The stores' CPU

Nine stores and 3,000 ranges took 8,000 commits a second, with TLS. That is near the customer's rate for each store.
The host withheld some CPU during the third round.

| | Stores' µs, by round | Lag p50 | Lag p99 | Commit p99 | Send to checkpoint, p99 |
|---|---|---|---|---|---|
| Before | 1,586, 1,490, 1,560 | 16 (16–17) | 38 (36–39) | 34 (32–34) | 59 (58–60) |
| **Timer slack of 200 µs** | 1,423, 1,426, 1,505 | 16 (15–21) | 35 (34–44) | 30 (29–46) | 55 (55–81) |
| Pebble gets writes every 10 ms | 1,477, 1,442, 1,508 | 16 (15–21) | 38 (35–46) | 32 (30–44) | 59 (56–77) |
| The loop reads peers' sockets | 1,379, 1,413, 1,468 | 22 (20–23) | 50 (46–76) | 42 (41–72) | 73 (73–137) |
| All three | 1,323, 1,277, 1,397 | 20 (20–21) | 47 (45–51) | 41 (39–43) | 75 (70–75) |

The reference load, of 20,000 a second in plaintext, ran while the host withheld up to a third of the CPU. The runs
with a star fell seconds behind, probably for that reason. So this table shows only that no change is a large gain alone.

| By round | Stores' µs | Lag p99 |
|---|---|---|
| Before | 1,463\*, 719, 653 | 850\*, 69, 89 |
| Timer slack | 696, 690, 722 | 250, 83, 72 |
| Bursts for Pebble | 722, 703, 726 | 79, 76, 83 |
| The loop reads sockets | 706\*, 671, 690 | 626\*, 86, 89 |
| Those three | 588\*, 848\*, 645 | 679\*, 1,024\*, 97 |
| GOMAXPROCS of 4 in place of 8 | 685, 689, 712 | 66, 68, 59 |
| Raw system calls on accepted sockets | 740\*, 1,159\*, 731 | 903\*, 870\*, 64 |
| All six | 625, 645, 604 | 132, 70, 78 |

## What was left out, and why

- **The loop reads its peers' sockets.** It saves 9% of the CPU, but adds a
  third to the lag, which we had expected to fall. We did not find why. Decrypting and decoding move onto the loop, and a
  turn no longer takes the frames that arrive while it works. The patch works with TLS, which can repeat a read
  that failed with `EAGAIN`. The handler only lends its connection to the loop, so the node still counts and closes it,
  and large frames are read off the loop. Its limit on the time spent reading was added after the measurements.
- **Bursts for Pebble.** They save 3 to 7% at the lower rate and nothing at the higher.
  Each read on the loop scans the waiting writes, and we have not measured that on hot keys or in an overload.
- **Four cores for a store.** This had the best lag. But GOMAXPROCS also sizes Pebble's cache and the clients' turns,
  and backups, scans and snapshots would compete with the loop for fewer threads. None of that was measured.
- **Raw socket calls.** They gained nothing for the stores, and perhaps 5 to 10% for control. They need `unsafe`.

## What to do next

Measure overlapping batches with hundreds of distant clients, through a failover of the oracle. Each batch is hedged
by itself, so such a client then sends up to four times as many requests.
