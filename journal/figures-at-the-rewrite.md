# The figures as they stood when the manual was rewritten

The manual names no build, and keeps only the figures that a user needs. This is its page on performance from before [the rewrite](../journal/the-manual.md), with each run's build, its targets and the roofline, and then the estimates from which the manual's sizes come.

The figure that matters most is **checkpoint lag**: the time from a commit's acknowledgement until the slowest consumer has a checkpoint above it.
[Benchmarks](../internal/lab/bench/README.md) defines the load and the other figures, and [the comparison](../docs/comparison.md) sets Rangefeed beside MongoDB, etcd, PostgreSQL and Kafka.

Unless a section says otherwise, the cluster, the load and the consumers shared one virtual machine with 32 AMD EPYC cores, which ran nothing else. The binary was that of `make build`, fsync was on, and every history was clean.
A figure with a range is the median, least and most of three runs, and any other is from one run. Times are in ms. The machine's host had other tenants, which causes much of the spread. Each figure names its build, and those of the reference load are the newest.

## What misses its target

- **400 stores carry the design load** of 250,000 commits a second, but their lag is seconds on shared machines. See [On separate machines](#on-separate-machines).
- **During a pass of collection,** full stores read and write more than the target, which they meet only over a whole run. See [Thirty minutes](#thirty-minutes).
- **The oracle cannot stamp 625,000 commits a second,** which 1,000 fully loaded stores would need.

## The reference load

Nine stores with 3,000 ranges take 20,000 commits a second: `rangefeed bench --duration 60s`. The first three rows are of `62873016`, and all five ran in turn.

| | Lag p50 | Lag p99 | Commit p50 | Commit p99 | Send to checkpoint p99 | Stores' µs a commit |
|---|---|---|---|---|---|---|
| **Sequenced commits, the default** | 3.1 (3.1–3.2) | **7.5** (7.4–7.9) | 14 (14–14) | 20 (20–22) | 25 (24–27) | 441 (433–454) |
| `--tls` | 3.1 (3.1–3.2) | 7.6 (7.4–7.7) | 14 (14–15) | 21 (20–21) | 25 (24–26) | 453 (447–481) |
| `--commit two-phase` | 19 (19–20) | 28 (28–30) | 18 (18–19) | 28 (27–30) | 52 (51–56) | 377 (376–387) |
| The first release, `ee6a5eae` | 26 (26–31) | 74 (69–78) | 20 (20–20) | 54 (49–54) | | 720 (691–725) |
| The first version, `0bd07b4`¹ | 53, 57 | 161, 147 | 17, 19 | 83, 82 | | 848, 859 |
| Target | | 30 | | 40 | | 550 |

¹ One more run lost a quarter of its CPU to the host, and had not ended after 150 s.

## Other loads

| Flags of `rangefeed bench` | Build | Lag p99 | Commit p99 | |
|---|---|---|---|---|
| `--rate 50000 --duration 60s` | `a93a01c6` | 29 (27–35) | 45 (43–51) | All was carried. Send to checkpoint took 62 (61–73) at p99. On busy hosts, nearly the same code [has overloaded](../journal/past-runs.md#before-and-after-fewer-turns) at this rate |
| `--stores 6 --ranges 100 --rate 1000 --round-trip 12ms --duration 15s` | `ce32d983` | 10 | 61 | Send to checkpoint took 65 at the median |
| `--scenario hot-key --only blind-writes --hot-rate 600 --duration 10s` | `ce32d983` | 13 | 34 | One key took all 597 writes a second, beside the reference load |
| `--stock --rate 5000 --duration 10s`, which is TiKV's Go client | `ce32d983` | 66 | 30 | `ee6a5eae` had 65 and 34 just before it |

## Faults and procedures

These are single runs of `ce32d983` under the reference load, as `rangefeed bench --scenario NAME`. No commit failed in their checked histories.

| Scenario | Figure | Result | Target |
|---|---|---|---|
| `silent-store` | Lag p99 in the fault's first 10 s | 251 | 330 |
| `rack-loss --duration 1s` | The same | 216 | 330 |
| `silent-oracle` | The same. Commit p99 was 465 | 32 | 330 |
| `unheard-store` | The same | 639 | 1,000 |
| `rolling-upgrade`, to the same build | The checkpoint's greatest age, in the 15 s that it took | 90 | 1,000 |
| `crash-beside-dead` | The checkpoint's greatest age | 1,467 | 3,000 |
| `recover`, of 420 small ranges | From the confirmation to the next checkpoint | 4.5 s | 60 s |
| | … to commits at nine tenths of their rate. On a busy host that took 30 s | 7.6 s | |
| `standby --duration 15s` | How far it trails, at the median and at most | 1.0 s and 1.7 s | 10 s |
| | Changes that it replays a second, for each store | 22,000 | 10,000 |
| | `demote` and `promote` | 4.6 s and 4.8 s | |

With skewed keys, [an earlier build](../journal/past-runs.md#skewed-on-32-cores) was calm within a second of each fault.

## Many stores on one machine

| Flags of `rangefeed bench` | Build | Ready after | Lag p99 | Commit p99 | Target |
|---|---|---|---|---|---|
| `--scenario quiet --racks 13 --rate 8000 --duration 15s`, which has 100 stores and 37,500 ranges | `a93a01c6` | 24 s (23–24) of scattering | 103 (90–107) | 97 (95–114) | Lag 150 |
| `--stores 400 --racks 50 --ranges 150000 --rate 2000 --duration 20s` | `d0b57fe0` | 287 s | 689 | 829 | 300 s; lag 1,000 |

Both fill the 32 cores, so they show what size costs and not what separate machines would give. The 400 stores take 100 GiB, need a raised `ulimit -n`, and have no margin: in two other tries, on busier hosts, they never got their ranges.

With no client, each of the 100 stores takes 0.022 cores, and the cluster sends 280 (279–280) TCP segments a second for each.

## Stores that hold more than their memory

In [the scenario `aged`](../internal/lab/bench/scenarios.md#stores-that-hold-more-than-their-memory), four stores each hold 2.7 GB in 512 MiB, and take 625 commits a second. Each read of the disk takes 0.75 ms longer than it would.

    rangefeed bench --scenario aged --only previous,replay,snapshot,rebuild,backup,restore

| At `62873016` | Lag p99 | Result | Target |
|---|---|---|---|
| Inserts, updates and reads | 3.7 | No commit failed | Lag 100 |
| A reader with `before=true` | 3.8 | Its own lag p99 was 7.7 | 200 |
| Its replay from the stores | 5.7 | 4.6 times the live rate | 2 |
| A snapshot | 6.5 | 101 MB/s for each store | 25 |
| The rebuild of a wiped store | 5.8 | 270 MB/s. One store took 524 MiB meanwhile | 100 |
| A backup at the default rate | 9.0 | 63 MB/s for each store | 50 |
| A backup with no limit | 6.4 | 102 MB/s for each store | |
| A restore | | 236 MB/s of replicas for each store, or 124 over the whole command | 60 |
| The replay of its log | | 34,000 changes a second for each store | 10,000 |

With `--stores 12 --ranges 48 --rate 7500 --held 1GB`, which keeps the machine 80% busy, a snapshot read 31 and 32 MB/s for each store at a lag p99 of 22 and 13 ([two runs of `a233f6a4`](../journal/shared-scans.md#twelve-stores)).

### Thirty minutes

In this run of `2b6812a5`, three stores grew from 2.7 to about 4.4 GB, and no commit failed. **They and the load shared four cores,** which were nearly full during the pass of collection in minutes 16 to 24.

    rangefeed bench --scenario aged --stores 3 --ranges 9 --rate 1875 --only collecting --duration 30m

| From minute | 0 | 5 | 10 | 15 | 20 | 25 | All | Target |
|---|---|---|---|---|---|---|---|---|
| Lag p99 | 16 | 22 | 25 | 65 | 57 | 27 | 44 | 100 |
| Largest store, MiB | 478 | 458 | 457 | 480 | 489 | 484 | 489 | 512 |
| Bytes written for each one replicated | 9.2 | 7.2 | 9.6 | 13.2 | 13.5 | 12.1 | 10.8 | 13 |
| Bytes read | 6.1 | 4.5 | 7.2 | 19.2 | 19.0 | 11.4 | 11.2 | 15 |

**Two other runs failed** in their last five minutes, and each shed over 100,000 commits. In one, four stores used up those four cores. [The journal](../journal/thirty-minutes.md) has both.

## On separate machines

These figures are from one run of [`deploy/bench-hosts.sh`](../internal/lab/bench/hosts.md), with 400 stores, 150,000 ranges and a clean history. The writers used the Go client, and the log of decisions was off.
The 238 VMs were shared with other tenants. The stores' machines lost 7% of their time at the median, and 49% at the worst. Times are in ms.

| 250,000 commits a second are offered | Committed each second | Lag p50 / p99 | Commit p50 / p99 |
|---|---|---|---|
| Steady | All | 1,639 / **5,422** | 212 / 1,363 |
| The offer rises to 375,000 | 369,000 | 801 / 2,668 | 273 / 1,948 |
| The oracle is frozen, twelve busy loops run beside its successor, and a rack is lost | 179,000 | 741 / 3,366 | 2,842 / 6,724 |

The aim for the lag is 250 ms at p99. Nine stores in ten are within 45 ms of the quickest, so the lag comes from the few whose machines are slow at that moment.
[The journal](../journal/where-the-time-goes.md) shows where the time goes, and has the other runs. An earlier build carried 25,000 commits a second on [1,000 stores](../journal/runs/1000-stores.txt), with a lag of 1,485 ms at p99.

With 1,000 **simulated** stores that were offered 625,000 commits a second, one capture node kept up, but [the oracle](../journal/the-oracles-tally.md) stamped only 598,000 (558,000–607,000) a second.

## Distance from the roofline

The limits are **estimates**, from what this machine takes for a sync (0.35 ms), a round trip on loopback (0.1 to 0.2 ms), waking a thread (50 µs of CPU) and compression.

| | Limit | Measured, against it | Where the rest goes |
|---|---|---|---|
| Median commit | 2.2 ms with no batching | 6 times | Stores batch their work, since a commit with syncs of its own would cost 4 ms of CPU |
| Median lag | About 1 ms: a round of Raft and three hops | 3 times | The same, and the wait for the slowest store |
| Stores' CPU for a commit | 190 µs with a batch every 2 ms | 2.3 times | [Cache misses, the Raft library and Go's scheduler](../journal/peak.md#the-way-to-80000-and-300-µs) |
| Commits a second | 170,000, if the stores had all cores at that cost | We have carried three tenths of that | [The busiest store's one loop, and compactions](../journal/peak.md#what-limits-whole-minutes) |
| Backup with no limit | [140 MB/s for each core](../journal/online-backup.md#taking-a-backup) | A store gives three quarters of that | We infer that it waits for the slowed disk |

[The journal](../journal/past-runs.md) has the runs of older builds, among them overloads, huge transactions and previous values at the reference load, which have not been repeated.

## Sizes for Harborline

The oracle's cost follows requests, not timestamps: about 150 µs each. Every store asks 100 to 200 times a second
in a small cluster, and 20 times at 400 stores; every client asks in batches. Against 400 *simulated* stores with
150,000 ranges and 500,000 timestamps a second it took 2 cores and 500 MiB. Give it 8 cores at that size
(**estimate**).

Each store then holds 675 GB, takes 625 commits a second, and replicates about 1 MB a second. The [scenario `aged`](../docs/performance.md#stores-that-hold-more-than-their-memory)
has that rate, but its stores hold only 2.7 GB. So **the last column is estimated**, and one store should be tried at full size before you buy 400.

| For each store | Measured at 2.7 GB | Estimated at 675 GB |
|---|---|---|
| Memory | 512 MiB, page cache included | The tables' indexes and filters take about 10 GB, and each insert consults them. They should fit in the block cache of 7.6 GiB and the page cache together |
| Disk space | | The data, 15 GB for four hours of history, up to 70 GB of garbage, and a share of a lost rack. That leaves a fifth of 1 TB free |
| Random reads | Lag held with 0.75 ms added to each | Up to 5,000 a second, for inserts, previous values and collection. Ask for 10,000 a second within 1 ms |
| Writes | 11 bytes for each one replicated, and 13.5 during a pass of collection | 25 MB/s, since the engine has two more levels, and a fast disk is synced more often. That is 2.2 TB a day, so check the SSD's endurance |
| Bytes read | 11 for each one replicated, and 19 during such a pass | 45 MB/s, since each collected row then lies in a block of its own |
| A snapshot | 101 MB/s. One feed has read at most 480 MB/s from all stores together | The stores could give 90 TB in 37 minutes, so the feeds set the pace. One would need over two days. Use 16 partitions, started together over the eight capture nodes: at 200 MB/s each they take eight hours, and 7 Gbit/s of each node's network, in and out together |
| A rebuild | 270 MB/s | 42 minutes, if the disks and the network carry that rate |
| A backup | 63 MB/s at the default rate | An hour, if the location keeps up with 400 stores |
| A restore | 124 MB/s of replicas, with its proof | An hour and a half for the rows, on the same condition |
