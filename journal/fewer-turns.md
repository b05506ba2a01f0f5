# Fewer turns

**Problem.** On 32 cores, a commit at the reference load cost the stores 524 to 595 µs, and we wanted 550 at the most. 100 stores had a p99 lag of 190 ms or more at 8,000 commits a second,
and we wanted 150. At 50,000 commits a second, commit p99 was over 100 ms in one run of three.

**Result.** Two rules for the loop's rests improved the first two figures. They do the same work in fewer turns, so a commit takes longer: by a few milliseconds on nine stores, and by up to 30 on 100. **The peak is not improved,** as far as we could measure.

All figures are from a virtual machine with 32 AMD EPYC cores, on disk. Its host was busy, and withheld the cores that each table gives. Times are in ms.

## Where the time went

These are single runs before the changes. The counts come from each thread's `schedstat`.

| | Stores' cores | Stores' threads that wait for a core | Their context switches a second | Lag p99 |
|---|---|---|---|---|
| The reference load | 11.9 | 8 | 74,000 | 37 |
| 100 stores | 25.5 | 280 | 418,000 | 245 |
| … [thrifty](thrifty-stores.md), with a timer slack of 1 ms | 19.4 | 100 | 192,000 | 382 |
| … the same with the data in memory | 18.4 | 40 | 193,000 | 101 |

**We had guessed that unaligned timers woke the 100 stores, and that the larger slack was the cure.** But that trial had its data in memory, and on disk it gained no lag.
What wakes a store is its frames. It gets about 1,100 a second, one at a time. That is within the pacer's budget, so the loop never rested or polled, and each frame woke several threads.

In the last seconds of a minute at the reference load, the loop took 35% of the stores' CPU, Go's scheduler 16%, and flushes and compactions 13%. Allocation took 7% and the collector 1%.

## How the variants were compared

The host's speed drifts more between runs than most changes gain. So a trial build read its settings from a file, and one run changed them every 3 s, in a shuffled order.
We dropped the first second of each slot. A p99 below is the median of the remaining seconds' p99s, with the worst second in brackets. **That is lower than a whole run's p99.**
We touched 42 GB of the machine's memory first, since the host makes a first touch slow. The histories in these tables were clean.

## A cadence for large clusters

A store of a cluster of 50 or more takes one turn in each period, once it has used up a burst of 16 turns. The period is 60 µs for each store, and at most 6 ms.
Its peers' sockets stay muted meanwhile, so their frames wake nobody. A quiet cluster's commits fit into the burst, and requests that a turn leaves over do not wait for the period.

| 100 stores, three slots each | Stores' cores | Lag p50 | Lag p99 | Commit p50 | Cores withheld |
|---|---|---|---|---|---|
| Before | 19.7 | 132 | 222 (289) | 141 | 5.0 |
| A timer slack of 1 ms | 20.3 | 92 | 203 (422) | 109 | 4.5 |
| Thrifty | 19.9 | 195 | 361 (502) | 97 | 5.4 |
| A period of 2 ms | 21.3 | 87 | 219 (392) | 111 | 3.8 |
| A period of 4 ms | 21.0 | 50 | 119 (269) | 75 | 2.3 |
| … resting with `nanosleep` | 20.6 | 64 | 131 (189) | 93 | 3.3 |
| … with a timer slack of 1 ms | 18.9 | 46 | 151 (179) | 68 | 4.2 |
| … with `GOMAXPROCS` of 2 | 19.1 | 64 | 135 (222) | 87 | 4.5 |
| … with `GOMAXPROCS` of 1 | 18.3 | 65 | 173 (714) | 75 | 4.0 |
| **A period of 6 ms** | 19.9 | 48 | 161 (210) | 79 | 3.5 |
| … with `GOMAXPROCS` of 1 | 18.4 | 40 | 105 (162) | 62 | 2.6 |

The machine was about full in every row, so the gain shows as shorter waits and not as fewer cores. Only the step to 4 ms or more stands clear of the noise.
One core helped at one period and hurt at the other, so thrift still begins at 200 stores. This trial had no burst.
A second run, which had the burst and alternated with the old pacing too, lost 11 cores to the host and ended with transactions unfinished. It gave no figures.

**Where cores are plentiful, the cadence costs commit latency.** We forced a period of 6 ms on three stores at 200 commits a second, on three shared cores.
The median commit went from 8 ms to 41 and 40, while the median lag stayed at 3. A store that the pacer already slows should lose less. The cadence has not run on separate machines.

## Charging a turn for its work

The pacer counted frames and syncs. A turn that sent few of them was therefore cheap, though its votes, replies and polls wake as many threads as any other's.

| The reference load, four slots each | Stores' µs | Lag p99 | Commit p50 | Commit p99 | Cores withheld |
|---|---|---|---|---|---|
| Before | 547 | 10.4 (14) | 14.6 | 23 (25) | 1.8 |
| A timer slack of 0.5 ms, but for the loop's thread | 536 | 10.7 (22) | 15.2 | 24 (38) | 3.2 |
| … of 1 ms | 511 | 14.0 (82) | 16.1 | 30 (138) | 3.6 |
| `GOMAXPROCS` of 4 | 548 | 13.4 (16) | 16.0 | 28 (33) | 3.6 |
| `GOMAXPROCS` of 3 | 540 | 15.7 (21) | 17.1 | 30 (48) | 3.9 |
| Frames and syncs cost 1.2 times as much | 577 | 12.0 (32) | 18.1 | 27 (52) | 4.4 |
| One turn in 2 ms | 455 | 10.6 (14) | 20.5 | 29 (63) | 1.8 |

A fixed period would slow a lightly loaded small cluster, whose commits take only a few milliseconds. So a turn now costs at least a multiple of the time that it has worked, up to a cap.

| Six slots each | Stores' µs | Lag p99 | Commit p50 | Commit p99 | Cores withheld |
|---|---|---|---|---|---|
| Before | 552 | 15.2 (143) | 18.2 | 36 (232) | 7.5 |
| **Three times, up to 1.7 ms** | 495 | 13.5 (56) | 16.6 | 37 (106) | 5.3 |
| Three times, up to 2 ms | 498 | 29.1 (72) | 22.4 | 69 (151) | 8.1 |
| Four times, up to 2 ms | 483 | 11.8 (54) | 18.4 | 29 (119) | 3.8 |

The times here follow the host, and only the CPU can be compared. We took the mildest setting. This is still the pacer's exchange, paid in commit latency. Two-phase commits should pay in lag too, which we did not time.

## Writing tables in larger pieces

Pebble buffers only 4 KiB of a new table. With 128 KiB, `write` fell from 10.1% to 5.5% of the stores' CPU at 50,000 commits a second, and flushes and compactions from 15.4% to 12.3%.
Those are two single profiles. Only the second machine's memory had been touched beforehand, which may explain some of the gain.

## The peak

| 50,000 offered, one run each | Committed a second | Lag p99 | Commit p99 | Cores withheld |
|---|---|---|---|---|
| Before, for 45 s | 46,890 | 85 | 8,889 | 3.7 |
| The buffer, and twice admission's window, for 45 s | All | 66 | 96 | 1.7 |
| All changes with the cap of 2 ms, for 60 s | 22,244 | 55 | Unfinished 5 s after the end | 3.5 |
| … and twice the window | 48,783 | 135 | 4,724 | 5.0 |

So 50,000 is not carried when the host takes a tenth of the machine. In the third run the stores used only 6 cores while 19 were idle, which looks like [the known fall in an overload](peak.md#the-overload).
The old pacer falls too. Three stores on three shared cores, offered 12,000 a second, committed 2,208, 1,278 and 6,319 with it, and in turn 1,208, 1,977 and 4,278 with the new one.
The first of the new runs left 52 transactions unfinished. That is too noisy to show that the new pacer does no harm in an overload.
We left the window alone, since these runs do not tell its effect from the host's.

## What was not tried

- **Balancing leaders by their load** could take a fifth off the busiest loop. But each transfer holds a range's new parts back, and placement must settle under a steady load, so it needs more testing than we had time for.
- **Profile-guided builds** had gained nothing in an early trial, and the loop mostly waits for memory. They would also have every test run compile all packages twice.
- **A deeper level 0** would mostly move compactions beyond the end of the measured minute.

## A review of thrift

We lowered its threshold to one store, and ran `large`, `silent-store`, `planned-restart` and `hot-key` on three stores and three crowded cores. Every history was clean, and only the silent store caused elections.
With TiKV's Go client on a hot key, the median lag was 169 and 236 ms, against 120 without thrift.
