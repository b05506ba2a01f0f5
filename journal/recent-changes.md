# Short catch-ups from memory, and a feed that cannot feed its own overload

**Problem.** [An overload stopped the checkpoint](bugs/overload-stopped-the-checkpoint.md) on 400 stores. Every new leader,
dropped range and broken stream cost a scan of the disk. Overload causes all three, and makes scans slow.

## The memory

What a new subscription has missed is nearly always the last few tens of milliseconds, which the store has only just
applied. So all replicas append their committed changes to one log in memory, of 64 MiB or ten seconds.

**Copies, not references.** Raft's entries never change, so the log could have pointed into them. But a value would pin
the whole prewrite that it came in, perhaps 64 MiB that were mostly rolled back, and the bound would not be exact. The
garbage collector would also have had two pointers to follow for each change. We did not build that. A copy of a change
of 250 bytes takes 74 ns and allocates nothing (`go test -bench . ./internal/store/recent`, on a busy machine). With three
replicas and two changes that is under half a microsecond for a commit that costs about 500. Finding a range's last 100
changes among those of 1,000 ranges takes 27 µs.

**Completeness lives in the links.** The first idea was a list for each range, with a floor that rises as changes are
forgotten. Forgetting must then find each change's range, which may have split or merged since, and a split must divide
its list in one turn. Instead each entry links to its range's previous one, and the link carries the highest commit
timestamp behind it. A walk either reaches a link at or below the subscription's start, or falls off the log. It has
to be the highest and not the latest, because a secondary commits late with a low timestamp. A restart or a snapshot
is just a link that leads nowhere, and a change too large to keep is another.

## The rest of the loop

| Step | Was | Is |
|---|---|---|
| A store is busy | Its heartbeats stopped, so after 3 s capture subscribed to all its ranges again | The stream's own goroutine sends them |
| Capture is starved or paused | Its timers fired before it read, and it did so for every store | Silence is counted in checks that capture was awake for |
| A subscription, a scan's step, or room for more frames | Waited in the store's inbox, behind up to 1,024 inputs | Is taken at the end of the current turn |
| A long queue of frames has events in it | Each event erased the watermark before it | One watermark survives in each frame's worth |
| A range is dropped just after it caught up | It began again from the same place | `LIVE` says how far it came |
| The stream is full | Live changes had 16 MiB of it and catch-ups 2, half for the shortest | Equal shares, and the oldest first |

The last row came from a model in `internal/lab/streamtest`: a subscriber that can read four fifths of what is written,
for 50,000 changes. If ranges take turns to catch up, its checkpoint can keep about 0.6 of the pace. These are the
paces that it kept, for three seeds each, with all catch-ups from disk.

| | 20 ranges, with elections | 100 ranges, with drops |
|---|---|---|
| Before | 0.12, 0.10, 0.14 | 0.16, 0.17, 0.17 |
| Equal shares only | 0.16, 0.21, 0.15 | not run |
| Oldest first only | 0.56, 0.37, 0.53 | 0.17, 0.17, 0.17 |
| **Both** | 0.53, 0.48, 0.29 | 0.50, 0.49, 0.53 |
| Both, from memory | 0.57, 0.46, 0.53 | 0.59, 0.51, 0.46 |

We had expected equal shares to be enough, and then from the first column that they were useless. Both guesses were wrong.
The figures are of the last round only, which is why they [scatter so](bugs/the-overload-test-depended-on-its-seed.md).

## On real processes

`rangefeed bench --scenario overload-transfers --only 2x-2ms --stores 3 --ranges 600`, with one capture node, moves 200
leaders a second for 12 or 15 s. The two builds ran alternately on a shared machine of 32 cores. Every history was clean.

| Offered a second | Load average | Scans, before | Scans, after | Lag p99 before, ms | Lag p99 after, ms |
|---|---|---|---|---|---|
| 3,000, which is no overload | 25 to 55 | 196, 255, 251 | none | 58, 1,164, 606 | 66, 822, 64 |
| 3,000 | 200 to 285 | 477, 295 | none | 250, 9,191 | 4,983, 4,482 |
| 16,000 | 75 to 165 | 643, 600, 347 | none | 5,582, 4,864, 5,855 | 5,031, 5,589, 3,340 |
| 30,000 | 18 to 27 | 718 | none | 2,642 | 2,098 |

The scans are gone, but these runs show no gain in lag, and **the goal of 500 ms under overload is missed**. Every run with
over 500 ms also had elections, from 5 to 2,451 of them. At 30,000 a second the lag was about 1,500 ms with no transfers
at all, and capture's new log line named a lock. What is left at this size is in the stores' transactions, not in the stream.
