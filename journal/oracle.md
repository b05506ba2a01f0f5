# The oracle

**Problem.** Every transaction takes two timestamps and every store a fence each 10 to 50 ms. Each must be
confirmed by a quorum after it was asked for, or a paused oracle would wake and answer from the past. That
confirmation is on the path of every commit and every checkpoint.

All figures are from one 32-core machine that other builds and tests kept at a load average of 100 to 240. They
show that nothing is badly wrong, and little more. Control was three real processes on loopback.

## How to confirm

| | p50 / p99, three runs of `BenchmarkConfirmation` |
|---|---|
| etcd's read index, timed by the horizon check, which uses it | 1.7 / 30.6, 1.1 / 5.1, 1.0 / 5.1 ms |
| A round of our own between the control nodes | 1.7 / 23.9, 1.0 / 4.9, 0.8 / 4.8 ms |

I expected the read index to lose clearly, because it goes through etcd's Raft loop, which stops for each sync
of its log, about five times a second. On this machine it did not: the two are within the noise. Our own round
stays for reasons that loopback and a fast disk cannot show, and that are therefore not measured: no disk is on
its path, its rounds overlap where a round trip is long, and it frees the oracle from being etcd's leader. That
last one is certain, and matters, since each restart of a control node changes etcd's leader
([control-disks.md](control-disks.md)).

With the round skipped, `TestAPausedOracleHandsOutNothingStaleWhenItWakes` failed three times of three.

**Tried and dropped, uncommitted: asking only the quicker peer**, and the other after 3 ms. It saves two messages in
six at the oracle. With nine stores, a capture node and no writes, the three nodes together took 45, 50 and 50% of
a core, against 50, 53 and 49%. That is no gain worth a slower tail. In a profile a third of the time is the Go
scheduler waking threads, and no function of ours stands out.

## Failover

The longest wait for a timestamp, nine times each (`BenchmarkFailover`):

| The oracle is | Median | Worst |
|---|---|---|
| paused | 425 ms | 538 ms |
| killed | 82 ms | 428 ms |
| stopped by SIGTERM | 67 ms | 73 ms |

A closed connection shortens the wait. When the oracle also led etcd, the election comes on top.

## Clocks

The first rule for a wall clock that is behind the timestamps was to run at nine tenths of real time, so that the
second gained in each failover does not add up. But after a clock that was hours ahead, locks and retention would
then run a tenth slow for days. So it is a tenth for leads under 5 s, and a thousandth above.

One node with a clock five hours ahead would, on becoming the oracle, take the horizon past all retained history
for good. So the time is the median of the three clocks.

That [was not enough](bugs/a-clock-leap-destroyed-history.md). The median is now checked against the monotonic clock, and
since that bounds a lead at about an hour, the tenth applies up to two hours.

## At scale, with simulated stores

`BenchmarkSimulatedStores`: each store has real connections and takes a fence every 50 ms, and clients ask for two
timestamps a commit, 100 to a request.

| Stores, ranges | Timestamps/s got, of offered | Fence p50 / p99 | Oracle's cores | Resident |
|---|---|---|---|---|
| 400, 150,000 | 493,000 of 500,000 | 1.3 / 6.9 ms | 2.2 | 503 MiB |
| again | 462,000 | 2.5 / 17.9 ms | 1.6 | 479 MiB |
| 1,000, 375,000 | 35,000 of 1,240,000 | 159 / 872 ms | 1.1 | 1,213 MiB |
| again | 1,112,000 | 2.3 / 76.8 ms | 3.2 | 1,230 MiB |

The third run ended at a load average of 230, and the oracle got one core. I take it for starvation but have not
shown that; it wants repeating on a quiet machine. The cost is per request, about 110 to 170 µs with its share of a
round, and not per timestamp. So clients must batch, and the fence interval must grow with the number of stores.
