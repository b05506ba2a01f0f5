# Past runs

These figures were once in the manual, and later ones have replaced them. Each section describes the code of its own time. [Performance](../docs/performance.md) has the current figures.

At 20,000 commits a second, p99 checkpoint lag was 37 ms on a quiet machine, in [three runs](calm-lag.md#on-a-quiet-machine) of `b2fbd57`. Offered 35,000 a second, that build committed 31,000, so the highest rate below no longer holds.
On a contended host the lag was 74 ms ([71 to 116](calm-lag.md) in three runs of `f82614e`, with a commit p99 of 53, 68 and 102 ms), down from the [baseline's](baseline.md) 186.

The *reference load* is 20,000 commits/s on 9 stores with 3,000 ranges, two capture nodes and three consumers.
[benchmarks.md](../internal/lab/bench/README.md) defines it and every figure. Cluster, load and consumers shared one virtual machine with
32 AMD EPYC cores, which ran nothing else. Fsync was on, and takes only about 0.13 ms there when idle.

## The goals

The baseline (`0bd07b4`) and `272cbd2` ran alternately, three times each. Figures are the median, with the least and
the most. No run is left out, and every history was clean; runs without a feed have none.

| | Goal | Baseline | `272cbd2` | |
|---|---|---|---|---|
| Checkpoint lag p99, worst consumer, ms | 100 | 186 (158–200) | **68** (52–68) | met |
| Maximum checkpoint age, ms | 500 | 235 (201–259) | **105** (77–178) | met |
| `order=key`, acknowledgement to change, p99, ms | 15 | 42 (41–45) | **25** (18–26) | missed |
| Commit latency p99, ms | 25 | 93 (88–97) | **50** (42–58) | missed |
| Highest rate with lag p99 under 250 ms, commits/s | 40,000 | collapses at 40,000 | **35,000** | missed |
| The feed's cost: stores' CPU for each commit | +5% | +2% (1 to 4) | **+3%** (2 to 4) | met, narrowly |
| The feed's cost: commit p99 | +10% | −7% (−21 to +15) | **+26%** (3 to 34) | missed |
| Capture's intake from 400 simulated stores, changes/s for each core¹ | 1,000,000 | not run | **619,000** (609,000–653,000) | missed |
| Replay to Go, million changes/s | 3 | 2.9 (2.7–3.1) | **3.8** (3.1–4.1) | met |
| Replay over HTTP, million changes/s | 1 | 1.06 (0.97–1.12) | **1.41** (1.33–1.42) | met |
| 150,000 idle ranges on 12 stores: cores² | 1 | not run | **0.86** | met |
| … KiB for each replica² | 16 | not run | **8.7** | met |
| … lag p99, ms² | 100 | not run | **57** | met |

¹ Three runs of 4 s, from [the journal](capture-intake.md). ² One run of 30 s, on another 32-core machine that had a
little other work. With a fence every 60 ms instead of 76 it was [1.08 cores](store-loop.md).

These are short runs on a new cluster: 15 s for lag and commit latency, and 10 s for the others, after 3 s of warming
up. A replay reads half a million changes from the page cache, in well under a second. The machine's host had other
tenants: in each round of about two minutes, the 32 CPUs together waited for it 52, 4 and 24 s under the baseline, and
13, 5 and 6 s under the new code.

Not everything improved. The median commit takes 19.6 ms, against the baseline's 17.4, and the median key-order
delivery 7.1 against 6.1.

Later, `85790f4` and the baseline ran alternately again, three times 20 s each, with clean histories. Lag p99 was
**67 ms** (65–70) against 156 (128–166), and commit p99 52 ms (50–56) against 104 (91–106). The host was busier, and again more so
under the baseline: the CPUs waited 63 to 119 s in each of its runs, and 20 to 59 s in the others.

### Why the misses

- **Commit latency.** A commit is two calls to the oracle and two rounds of Raft, through loops that batch to save CPU,
  so its median is already 20 ms. Nearly 1% of transactions meet a conflict and start again, which is about where the p99 falls.
- **Key order.** A transaction is acknowledged when its primary commits. Its other key commits a round of Raft later,
  so this figure includes the tail of that round. We have not timed the parts separately.
- **The highest rate.** All of a store's ranges share one loop, which is busy nearly nine tenths of the time at
  40,000. Past that, locks live longer, more transactions start again, and **the overload feeds itself**: see the next table.
- **The feed's cost** compares each run with `--captures 0` to the next, of equal length, with the feed. Against the
  15 s runs before them, the CPU is +7% (4 to 9), so that goal is within the noise. Commit p99 was higher with the
  feed in every pair: 43 ms (36–53) against 35 (32–42). We have not found whether the stores cause that, or capture and
  the consumers, which share their cores. Stores take fences with or without a feed, so that cost is not counted.
- **Intake** costs by the message more than by the change, and 400 stores send 16,000 a second.

## What the fixes cost

`3b47792` and `e01bc32` ran alternately, three times each, on 32 cores that ran nothing else. Figures are the median, with the least and the most, and times are in ms. No run is left out, and every history was clean.
The machine's host had other tenants: in each round of two minutes, the CPUs together waited for it 175, 5 and 214 s under the old code, and 19, 7 and 91 s under the new.

| | `3b47792` | `e01bc32` |
|---|---|---|
| **The reference load,** 15 s: lag p99 | 68 (63–188) | 81 (60–89) |
| … commit p99 | 49 (48–123) | 65 (45–88) |
| … stores' µs a commit | 689 (674–749) | 725 (677–752) |
| **TiKV's Go client in plaintext,** 5,000 a second for 8 s: lag p50 | 13 (12–17) | **46** (45–46) |
| … lag p99 | 30 (21–54) | **62** (61–67) |
| … commit p50 | 15 (13–20) | 16 (14–17) |
| … stores' µs a commit | 2,230 (2,146–2,270) | **2,664** (2,528–2,713) |
| **`hot-key`,** windows of 6 s: the key's commits a second, from one writer | 47 (44–63) | **25** (24–27) |
| … of 400 offered | 46 (44–61) | **30** (27–32) |
| … lag p50 meanwhile | 37 (29–47) | **69** (68–72) |
| … lag p99 meanwhile | 68 (58–212) | 90 (88–106) |
| **`large`:** greatest age of the checkpoint | 466 (430–623) | **326** (293–338) |
| … seconds until all eight had committed | 5.3 (5.1–5.5) | 5.5 (5.4–5.6) |

Only the figures in bold lie wholly outside the old code's range. The costs fall on TiKV's Go client, which `hot-key` uses too. It sends one transaction over several connections, and without certificates
[each is another writer](bugs/a-writer-tore-anothers-commit.md), whose commit of a secondary waits for the primary's word. That is the likely cause, but these runs do not tell one fix from another. They did not try certificates, or time reads.

The reference load ran again with `b4588cf`, alternating with `3b47792` five times, and every history was clean. Lag p99 went from 75 ms (70–157) to 84 (74–116), commit p99 from 53 (49–109) to 58 (54–104),
and the stores' µs a commit from 689 (678–732) to 726 (704–784). The whole machine used 4% more CPU. The other rows were not repeated.

After the fixes to clients, control, disks and sinks, it ran with `5ee2acc`, alternating with `f9a35a2` three times. Lag p99 went from 82 ms (77–127) to 81 (74–88), commit p99 from 56 (55–79) to 55 (53–57),
and the stores' µs a commit from 733 (714–737) to 701 (686–742). The runs with TiKV's Go client and with `hot-key` were repeated too, but their host was so crowded that both builds were overloaded, and they show nothing.

```sh
bin/rangefeed bench --duration 15s
bin/rangefeed bench --stock --rate 5000 --duration 8s
bin/rangefeed bench --scenario hot-key --only one-writer,open-loop --duration 6s
bin/rangefeed bench --scenario large --duration 10s
```

### An old gap

In one run of `e01bc32` with `--scenario old-gap --duration 45s`, four stores held 8 GB each under 2,500 commits a second. A consumer read three million old changes at 65,000 a second, which is 13 times the live rate.
[An earlier build](long-replays.md#whole-clusters) had reached 18 times, in a run on another day. The others' p99 lag went from 12.9 to 13.7 ms, commit p99 from 14.7 to 15.8 ms, and the stores from 3.8 to 8.1 cores. The history was clean.
The machine's memory could hold all of that data, so this says little about stores that must read their disks.

## How cost grows

These figures are as old as those of [the goals](#the-goals), and so are those of the next section.

**With the rate.** Batches grow, so a commit gets cheaper until the loops are full.

| Offered a second | Committed | Lag p99, ms | Commit p99, ms | Stores' cores | Stores' µs a commit |
|---|---|---|---|---|---|
| 20,000 | all | 68 (52–68) | 50 (42–58) | 14.3 | 712 (705–724) |
| 20,000 with mutual TLS | all | 51 (47–60) | 40 (37–47) | 14.1 | 708 (702–734) |
| 35,000 | all | 171 (103–190) | 134 (85–142) | 17.2 | 490 (488–493) |
| 40,000, two runs | all | 251, 284 | 218, 281 | 17.7 | 444, 443 |
| 40,000, the other run | 24,012 | 2,648 | 8,043 | 17.0 | 708 |
| Baseline, 20,000 | all | 186 (158–200) | 93 (88–97) | 16.3 | 812 (808–815) |
| Baseline, 40,000 | 11,050–20,618 | 18,709–25,400 | 14,063–22,516 | 17.8 | 887–1,615 |

In the run that collapsed, 3,957 transactions waited so long that others rolled them back. That was
[pushing feeding the overload](locks.md), and has since been changed: one run with 50,000 offered committed 39,400 and rolled none back. TLS adds about 4% to the
stores' CPU (1 to 7), against the plain 10 s run before it. Its lower lag here is noise.

**With ranges,** memory grows by 8.7 KiB for each idle replica, and CPU hardly at all: twelve idle stores took about as
much with 3,000 ranges as with 150,000. We have not varied the number of ranges under load.

**At rest,** each of 100 stores takes 0.023 cores, and the cluster sends 284 TCP segments a second for each. That is [one run](quiet-cluster.md#on-32-cores) of `bench --scenario quiet`.

**With stores,** capture's work grows, since each sends its watermarks whether or not it has changes. One capture node
took in 345,000 changes for each CPU second from 400 simulated stores, and 173,000 from 1,000 at a lower rate
([single runs on a busy machine](capture-intake.md)). A store with more peers also has less to batch for each.
One machine cannot show that; see [the last section](#on-separate-machines).

**With consumers,** the stores' work does not grow, since consumers read capture's log. A fourth one, with `order=key`,
left the stores at 14.3 cores and took the two capture nodes from 1.02 to 1.37. Replay costs capture 0.74 µs a change
([comparison.md](../docs/comparison.md)). We have not measured many live consumers at once.

## How far from the machine's limit

| | Uses | What stops it |
|---|---|---|
| The reference load | 19 of 32 cores: stores 14.3, control 2.0, load and consumers 1.9, capture 1.0 | |
| 40,000 commits/s | 24 of 32 cores | The nine loops, before the cores. At this cost a commit, all 32 would give about 53,000 |
| Commit latency | 20 ms at the median | Queues and batching. The two fsyncs are a small part: with the data in memory it was 18 ms too |
| Lag | 25 ms at the median | The oldest lock in the cluster, and then a fence. A busy store takes one every 5 ms |
| Replay | About 1 GB/s, on one connection | One feed's goroutines, not the machine. Shards can be read in parallel |

We did not measure the limits of the disk, the memory or the loopback.

## Repeating it

```sh
make build    # and the same in a checkout of 0bd07b4
bin/rangefeed bench --duration 15s                        # lag, age and commit latency
bin/rangefeed bench --duration 10s --scenario key-order
bin/rangefeed bench --duration 10s --captures 0           # the feed's cost, against the next
bin/rangefeed bench --duration 10s --scenario replay
bin/rangefeed bench --duration 10s --tls
bin/rangefeed bench --duration 10s --rate 35000           # and 40000
bin/rangefeed bench --scenario idle
go test ./internal/capture -run - -bench SimulatedStores/stores=400/rate=1000000 -benchtime 4x -cpu 3
```

## Overload

These are from before [stores bounded their open transactions](bugs/nothing-bounded-the-open-transactions.md), which has newer figures. They are single runs, of several builds up to `df5d6b3`, with [the oracle shedding](shedding.md). Histories were clean unless it says otherwise. Surges last 60 s, and the load around them is 70% of the peak.
The peak is found by short runs, and moves by a tenth with the machine's other tenants. Times are in ms.

| | Commits a second | Lag p99 | Calm afterwards | Goal |
|---|---|---|---|---|
| **Nine stores on 14 cores,** with a peak of about 15,000, and clients on 18 others | | | | |
| Twice the peak, retried after 2 ms | 15,059 | **575** | At once | 75% of the peak; 300; 5 s |
| Three times | 13,970 | **836** | At once | The same |
| Twice, while 200 leaders a second change stores | 14,505 | **1,428** | 1 s | 500 |
| **[Twelve two-core VMs](runs/12-stores-overload.txt),** with a peak of about 14,500 | | | | |
| Twice the peak, retried after 2 ms | 15,055 | **796** | At once | 75%; 300; 5 s |
| Three times | 14,309 | **1,043** | At once | The same |
| One store stands still for 3 s | 9,982 | 869 | At once | 12 s |
| All do | | | **Not in 15 s** | 12 s |
| **Four stores on four cores of a VM,** on ten VMs | | | | |
| Three times the peak, retried after 2 ms | **43 to 98%** of the peak | **888 to 1,640** | **Within 5 s on three** | On all ten |
| One store stands still for 3 s | | | Within 12 s on all ten | On all ten |
| All do | | | **Within 12 s on five** | On all ten |
| **100 stores on 32 cores** at 8,000 a second, with four generators | 7,890 | **1,447** | | 500 |

In the second after the twelve stores stood still together, the checkpoint came 8 s late, where the stall accounts for 3. There were about 2,000 elections. An earlier run had 3.8 s and none, and we have not found the cause.

**Surges from TiKV's Go client do far worse, and the checkpoint suffers.** These runs had twelve two-core VMs, with a peak of about 11,000 from that client. Some lost 39% of their time to their hosts.

| | Commits a second at twice and three times the peak | Lag p99, s | Commits a second in the 15 s after each, of 7,700 |
|---|---|---|---|
| Surges of 60 s. A call is cancelled at its transaction's deadline | **1,274; 753** | **7.7; 10.9** | **1,113; 1,252** |
| Surges of 30 s. No call is cancelled | **4,961; 2,702** | **7.8; 25.5** | 7,575; **5,455** |
| The same with the earlier admission, of `e46f428`. Its history is incomplete | 1,221; 507 | 17.2; 44.0 | 385; 55 |

The first seconds of a surge commit at the peak, and then less and less. We infer that refusing is what takes the stores' cores, as [in the simulation](shedding.md#in-the-simulation): this client batches little, and rolls back every refused key.
Deadlines add a second failure. When one passes during a call, the client doubts the store, forgets its ranges, and has every waiting transaction ask control for them. That flood made the oracle change hands three times in six seconds.
Against four stores on two cores it left nothing committing at all, with either design of admission.
Opened with `client/kv`, it [now recovers](bugs/an-overload-outlasted-its-cause-in-the-client.md) on one machine. These runs were not repeated.

| Beside the reference load, on 32 shared cores | Lag p99 | Others' commits | |
|---|---|---|---|
| `hot-key`: 400 transactions a second | 62 | p99 up 28% | The key commits 91% as often as for one writer |
| … 1,000 looping writers | **123** | p99 **up 129%** | 62%. The other writers' p99 was as high in the window after it |
| `skewed`, five minutes: dead clients' locks; a killed store | 98; 228, and **640** after it | All carried | The host took 360 core-seconds |
| … a wiped store; a lost rack | **563**; **1,044** | **89%; 82%** carried | **Not calm** within 50 s of any store's fault. Three transactions had not ended 10 s after the run |
| … transactions that avoid the ten hottest keys | | 98.04% commit | |
| `awkward-clients`: 83,000 old transactions, of 100,000 | 942 | **53%** carried | The checkpoint was at most 1.3 s old. **Not calm** 5 s later |

An earlier run of `hot-key`, of a slightly earlier build, had a p99 lag of 372 and 490 ms, and the key committed 42% and 36% as often. Compilers were running beside it, but we have not shown that they were the cause.

### `skewed` on 32 cores

With sequenced commits, one run of `rangefeed bench --scenario skewed --generators 4 --duration 108s` was calm at once after dead clients' locks, a killed store and a wiped store, and 1 s after a lost rack.
It carried all 20,000 commits a second with no refusal. Lag p99 was 296 ms while the rack was lost, and at most 64 in every other window. Its faults lasted 9 s, and the default 25 have not been run. The build had [an experimental limiter](limiting-to-what-is-carried.md), which refused nothing.

The rest of this section is of two-phase commits, which have not been measured again. These are single runs of `e01bc32` at 20,000 commits a second, with `--generators 4`, on 32 cores that ran nothing else. Every history was clean. A fault lasts 25 s, and the 50 s after it follow the semicolon.

| | Lag p99, ms | Greatest age, ms | Commit p50, ms | Commits a second | Calm afterwards |
|---|---|---|---|---|---|
| **The whole scenario:** before any fault | 131 | 170 | 33 | 19,734 | |
| Dead clients' locks | 213; 225 | 270; 327 | 44; 43 | 19,764; 19,716 | At once |
| A killed store | 510; 316 | 657; 394 | 55; 80 | 19,289; 19,969 | **After 44 s** |
| A wiped store | 522; 425 | 754; 593 | 410; 221 | 17,851; 20,125 | **No** |
| A lost rack | 540; 348 | 733; 809 | 1,522; 1,606 | 16,607; 18,072 | **No** |
| **`--only wiped-store`** | 292; 294 | 480; 387 | 69; 74 | 19,265; 19,931 | After 17 s |
| **`--only lost-rack`**¹ | 494; 253 | 646; 700 | 296; 1,597 | 16,896; 18,430 | **No** |
| **No fault:** `steady --hottest 100`, 220 s | 236 | 381 | 31 | 19,751 | |

¹ Its lag was 704 ms at p99 before the fault. The host took 183 core-seconds from this run and the one above it together, and 134 from the whole scenario.

It is the writers that do not recover, while the checkpoint keeps moving. In the whole scenario, 97.6% of the transactions that avoid the ten hottest keys committed, and 93.2% after the rack.

Without any fault this load takes 25 of the 32 cores, and 4.7 pushes for each commit. A fault takes away up to a third of the stores, so transactions are shed, and their clients try again for ten seconds.
In the 50 s after the rack there were 4.3 million refusals and 654 placement tasks, and after the wiped store 2.3 million and 1,753.
Later runs of the lost rack [showed the cause](bugs/skewed-keys-did-not-calm-near-the-peak.md): the other stores keep most of its leaders, one of them at a time has a queue, and that keeps the oracle shedding.
We have not waited longer than 50 s, nor tried a lower rate on these cores.

### `skewed` on four cores

These are single runs of five minutes, after the fixes for overloads: `rangefeed bench --scenario skewed --stores 9 --ranges 300 --rate R --hottest H`. All nodes and the generator had four cores of a busy machine,
which other work used too at times. Offered 16,000 a second of the usual traffic, they committed 8,900. Every history was clean.

| R; H | Seconds until calm: dead clients' locks | A killed store | A wiped store | A lost rack | Greatest age, s | Committed, of those that avoid the hottest keys |
|---|---|---|---|---|---|---|
| 3,000; 100 | 0 | 0 | 0 | 8 | 1.4 | 99.9% |
| 6,000; 30 | 2 | 0 | 2 | 17 | 1.7 | 99.6% |
| 8,000; 40 | **Not in 50** | 29 | 3 | 27 | **3.0** | **91.5%** |

The last was overloaded before any fault, with a p99 lag of 1.1 s, and its generator was saturated for 132 s. Calm is measured against that, so it says little there.
In the first, the hottest keys were offered more than they could take, and 7% of all transactions gave up on conflicts, with or without a fault.

## Awkward writers

These are from before shedding was rebuilt; [the section above](#overload) has what was run again. They ran beside the reference load at `ce0147d` and `74f8e8d`, on 32 cores that ran nothing else, **once each** unless it says otherwise. Every history was clean.
Times are in ms, and commits are those of the reference load, of 20,000 a second. [The journal](admission.md) has the designs and the causes.

| Scenario | Lag p99 | Greatest age | Commits/s | Their p99 | Calm afterwards |
|---|---|---|---|---|---|
| `hot-key`: 400 transactions a second on one key, 30 s¹ | 95 | 143 | 20,041 | 80 | At once |
| … 1,000 looping writers¹ | 135 | 199 | 19,958 | 99 | At once |
| `awkward-clients`²: floods of heartbeats, rollbacks and reads | 61 to 72 | 107 | 19,992 | 36 to 48 | At once |
| … a commit that is overtaken again and again | 1,032 | 1,061 | 20,005 | 59 | At once |
| … 45,000 old, live transactions, of 100,000 due | 555 | 649 | 11,224 | 9,639 | **No**, nor in the two phases after it |
| `large`: eight of 20 MB, before [locks had a limit](lock-limits.md) | 1,055 | 1,128 | 19,866 | 203 | At once |
| `large-split` | 1,952 | 2,063 | 19,840 | 573 | At once |
| `large-dead` | 91 | 159 | 19,997 | 66 | At once |
| `large-move`, three runs each at `623bf18` and `ef1e990` | 3,194 to 4,305 | 3,319 to 4,441 | 18,541 to 19,889 | 234 to 8,158 | At once in two runs, and **no** in four |
| `large --size 600MB`, with 769 elections | 19,072 | **14,782** | 17,118 | 11,313 | **No** |
| `skewed`²: plain Zipf keys, and dead clients' locks | 98 | 129 | 19,739 | 68 | At once |
| … a killed store | 1,500 | 1,822 | 19,787 | 394 | After 46 s |
| … a wiped store | 1,465 | 1,733 | 19,095 | 5,219 | **No** |
| … a lost rack | **25,146** | 25,491 | 16,946 | 8,948 | **No** |
| `overload`²: 70,000 a second offered, with backoff | 963 | 1,217 | 13,343 | 9,439 | After 10 s |
| … 100,000 a second, retried every 2 ms | 840 | 2,720 | 4,657 | 8,879 | **No** |
| `overload-transfers`²: 70,000 a second | 1,223 | 1,565 | 13,430 | 9,235 | After 6 s |
| `locks`, ten minutes³ | 667 | 1,766 | **3,665** | 17,171 | **No** |

¹ The key took 53 and 38 commits a second, against 49 from one writer alone. The host had other tenants. ² With `--generators 4`.
³ The host was busy, and the load was already falling behind before the locks began. Neither the ten-minute transaction nor the wide one committed at its first try.

**An overload did not end by itself then.** The checkpoint mostly kept moving through one, but after a stall of a few seconds the clients' retries could keep
the cluster overloaded under a load that it carried before. The checkpoint stood for 25 s in `skewed` because
[a move had made one rack indispensable](bugs/a-move-made-one-rack-indispensable.md), which joint consensus has since cured.

**Calm costs more lag than it did.** Stores now check a commit's timestamp against the fences that they have taken. In three alternating runs of 20 s,
`01b9cb4` against `ff39af8`, the median lag rose from 23 ms (22–24) to 33 (30–33), and its p99 from 56 (50–97) to 76 (69–90). Commit p99 was 41 (38–62) and 48 (48–56), and
the stores' CPU for each commit fell from 714 µs (711–740) to 671 (668–683).

## Previous values

Three consumers with `before=true`, on keys that mostly exist, at `d2a7862` and **once each**. Every history was clean, and every previous value exact.
[The journal](previous-values.md) has the causes, and the design that this one replaced.

| | Goal | Measured | |
|---|---|---|---|
| Five minutes at 2,000 commits/s¹: p99 lag, and the stores' CPU | 1.5 times, +15% | 1.0 times (13.9 ms), +9% | met |
| One minute at 20,000¹ | The same | 1.1 times (77 ms), +10% | met |
| Five minutes at 20,000² | The same | **4.0 times (270 ms), +26%** | missed |
| 40 s at 5,000, on 100 stores that saturate the machine¹ | The same | **14 times (2.7 s)**, worst as the feeds open. CPU within the noise | missed |
| Splits, merges, leader changes and killed nodes, at 20,000 | All exact | 13.2 million values | met |
| Kafka with `--debezium`, five minutes at 20,000: p99 from commit to topic | 250 ms | **684 ms**, with an unsynced broker on the same cores | missed |
| A replay of what was asked for live, in times the reference rate | 5 | 27 | met |
| … of history that nobody asked for | 5 | **2.6** | missed |

¹ Against the 20 s before and after. ² Against a run of the same length in which nobody asked. The 20 s before and after give 2.3 times and +15%.

While nobody asks, the stores read no previous value.

## Stores that hold more than their memory

In the scenario `aged`, each store has 512 MiB, page cache included, and takes 625 commits a second, of which half insert. Each read that misses the cache takes 0.75 ms longer.
These runs are of builds from `a233f6a4` and the half hour before it, with the same storage settings. Every change, row, previous value and read was right.

**Four stores of 2.7 GB.** This is one run on 32 quiet cores of an AMD EPYC, in which no commit failed.

    rangefeed bench --scenario aged --only previous,replay,snapshot,partitions,rebuild

| Window | Lag p99, ms | Commit p99, ms | |
|---|---|---|---|
| Inserts, updates and reads | 3.5 | 12 | A read took 12 ms at p99, over the whole run |
| A reader with `before=true` | 3.5 | 12 | Its own lag p99 was 7.2 ms |
| Its replay from the stores | 6.2 | 27 | 4.7 times the live rate |
| A snapshot | 5.1 | 16 | 111 MB/s for each store |
| A snapshot in four partitions | 5.6 | 16 | 110 MB/s for each store |
| The rebuild of a wiped store | 5.0 | 19 | 260 MB/s |

**Twelve stores of 1 GB,** with no page cache, kept such a machine about 80% busy. In two runs, a snapshot read 31 and 32 MB/s for each store, with others' lag p99 at 22 and 13 ms.
Four partitions read 35 in one run, at 49 ms. [What limits that](shared-scans.md#twelve-stores).

    rangefeed bench --scenario aged --stores 12 --ranges 48 --rate 7500 --held 1GB --only snapshot,partitions

**Thirty minutes of collection.** This is one run, in which three stores grew from 2.7 to 4.4 GB. **Its five cores and its disk were shared with builds and other clusters.**

    GOMAXPROCS=4 rangefeed bench --scenario aged --stores 3 --ranges 9 --rate 1875 --only collecting --duration 30m

| From minute | 0 | 5 | 10 | 15 | 20 | 25 | All |
|---|---|---|---|---|---|---|---|
| Lag p99, ms | 52 | 68 | 39 | 37 | 84 | **243** | 71 |
| Largest store, MiB | 473 | 453 | 470 | 472 | 488 | 483 | 488 |
| Bytes written for each one replicated | 10.1 | 7.3 | 8.5 | 13.8 | 15.0 | 9.9 | 10.8 |
| Bytes read | 7.3 | 4.9 | 6.2 | 20.2 | 19.6 | 8.6 | 11.2 |

**In the last part, 101,591 commits failed.** For about 100 s, all three stores made only about ten syncs a second, and then recovered by themselves. We infer that the shared disk was slow, but did not prove it.

The run has one pass of collection, from minute 16 to 24. The last twenty minutes are about one whole cycle, and average 11.8 bytes written and 13.6 read.
A fast, quiet disk is synced more often, which by estimate adds 3 bytes written.

## Through failures

`bb2b6f2` is before [pushing](pushing.md), [failover](failover.md) and the handling of
[sick stores](sick-stores.md) were reworked, and `577f8ca` after. They ran alternately, three times each, at the reference
load on 32 cores that ran nothing else. Figures are the median, with the least and the most, in ms. Every history was clean.

| Window | Lag p99 before | Lag p99 after | Commit p99 before | Commit p99 after |
|---|---|---|---|---|
| Calm (nine windows of 10 s) | 60 (44–123) | 56 (42–81) | 44 (35–74) | 42 (35–50) |
| Long and orphaned locks, 15 s | 286 (275–288) | **124** (112–125) | 44 (40–47) | 46 (44–50) |
| A rack with 3,100 leaders falls silent, 10 s | 1,023 (1,000–1,133) | **330** (308–575) | 591 (574–622) | 460 (456–497) |
| … the next 20 s, in which re-replication begins | 151 (88–225) | 129 (91–293) | 130 (73–235) | 107 (75–287) |
| … it returns, 30 s | 1,365 (865–1,369) | **536** (325–1,502) | 4,508 (2,728–4,798) | 1,304 (349–1,613) |
| A store behind a 300 ms delay, 10 s at 10,000 commits/s | 5,691 (5,619–7,136) | **585** (580–673) | 4,354 (3,925–5,630) | 955 (897–1,031) |
| A store that stutters, 15 s | 441 (435–451) | 409 (408–421) | 347 (328–388) | 148 (71–153) |
| Planned restarts, 25 s | 80 (80–92) | 79 (76–121) | 55 (51–61) | 54 (48–78) |
| No fault, at 40,000 commits/s, 10 s | 656 (294–666) | 242 (209–260) | 682 (262–957) | 284 (224–351) |

- **A rack's return is still the worst case,** and one new run of three was worse than any old one. The six stores that stayed are then near
  their limit. The whole load was carried in each new run, and 93 to 100% in the old. The largest store took 1.1 to 1.5 GiB, down from 2.5 to 3.9.
- **The one ten-minute run of `locks` on the new code missed its goal badly:** p99 lag was 2,505 ms and commit p99 4.2 s, with 2,975 elections
  and a clean history. A test suite was using the same machine and disk for most of it. But the worst stall came near 590 s, about when that suite ended, and we have not found its cause. A run of
  270 s with nothing beside it had a p99 lag of 149 ms and no election, but it is too short to rule out a cause that comes with more data.
- **The slow store** had cost 633 to 1,434 transactions their lives, rolled back by others while they waited. Now it costs none.
- **A stutter's first freezes still cost their length,** and they are the p99 of so short a window.
- **40,000 commits/s is still the edge.** It was carried in these three short runs. On a busier host, old and new both collapsed there.
- In calm nothing changed, and with old locks about the stores took 16.0 cores (15.8–16.4) against 15.9 (15.4–16.0).

The commands are `bin/rangefeed bench --scenario NAME --duration D`, with `locks`, `rack-loss`, `slow-store`, `stuttering-store`
and `planned-restart`. The old code was given the two scenarios that it lacked.

### Upgrades, and restarts beside a dead store

These are three runs each of `rangefeed bench --scenario NAME --rate 500 --ranges 600 --stores 6`, on three cores of a shared machine, with the data in memory. Every history was clean. They have not been run at the reference load.

| Scenario | The checkpoint's greatest age, ms | |
|---|---|---|
| `rolling-upgrade` of all 11 nodes, from cluster version 1 to 2 | 249, 361, 618 | It took 12 to 19 s, and no commit failed |
| `crash-beside-dead` | 1,536, 1,665, 1,726 | Of that, 550 ms is the wait that a new timeline needs |

### Earlier, at full length

These are from before that work. One run of each, at `fb39b51`, with default settings. Every history was clean. **The machine's host was far busier than
for the figures above**: the last column is how many of the 32 CPUs were waiting for it, on average, and was 0.04 to
0.5 there. That probably lengthens these tails, but we did not repeat the runs, so the misses stand. In the
10 s before each fault, lag p99 was 54 to 68 ms, except before the slow client, where it was 364.

| Scenario and window | Lag p99 / max, ms | Commit p99, ms | Goal | | Waiting |
|---|---|---|---|---|---|
| `locks`, 10 min | 525 / 910 | 209 | lag p99 500 ms | missed | 1.2 |
| `slow-client`, 30 s | 871 / 955 | 763 | it commits | met | 6.8 |
| `no-quorum`, 30 s: a feed of other keys | 286 / 327 | 73 | keeps its checkpoints | met | 4.1 |
| … `order=key`, acknowledgement to change | 31 / 75 | | 100 ms | met | |
| `planned-restart` of all nine stores, 60 s | 407 / 1,001 | 723 | lag under 250 ms | missed | 4.2 |
| `silent-store`, 10 s | 662 / 1,067 | 358 | | | 3.4 |
| … the 10 s after it wakes | 986 / 1,302 | 1,192 | | | |
| `store-restart`, 20 s at 5,000 commits/s | 543 / 1,017 | 338 | serving in 5 s | met: 0.43 s | 3.4 |
| `jitter`, **6 min** at 28,000 commits/s | 420 / 963 | 31,915 | no election in 10 min | none in 6 | 2.2 |

- **Locks.** The ten-minute transaction and the one over 1,000 ranges both committed at the first try, and no live
  transaction was rolled back. But the median lag rose from 26 to 256 ms, since a store then asked about a lock only after
  [100 to 400 ms](locks.md). Commit p99 rose from 48 ms, and the stores' CPU by 29%.
- **The slow client** committed all 30 transactions without starting again. A commit was turned back twice at most.
- **No quorum.** Feeds of all keys stood still for the 40 s that it lasted, and were under 1 s again 1.9 s after it ended.
  `status` and all 156 heartbeats named what held them. The larger capture node grew from 197 to 406 MiB, within its 512.
  353 transactions were rolled back by others while their clients still waited.
- **Planned restarts** caused no election. Lag p99 was still 397 ms in the 5 s after the last.
- **A silent store** led 332 ranges, and cost 333 elections. The checkpoint was never older than 782 ms while it was
  silent. Its return was worse: 1.4 s, 14 elections, and one store at 1.3 GiB.
- **A killed store** with 10,000 replicas served after 0.43 s, and every range had a leader and three replicas after 0.96 s.
- **Jitter**, at 80% of our peak, caused no election, but **the load was not carried**: 25,513 commits a second went
  through, the rest queued in the generator, and 815,604 were shed. So its lag is that of an overload. We have not told apart
  the cluster's limit, the proxies' CPU, and the bound of 8,192 unanswered requests that the generator then had.
- **Splitting and scattering** to 5,000 ranges took 1.2 s.

Each is `bin/rangefeed bench --scenario NAME`, and jitter had `--rate 28000 --duration 360s`. For splits, lost racks and
stalled consumers, see [failures.md](failures.md).

## A hundred stores on one machine

```
rangefeed bench --stores 100 --racks 13 --ranges 37500 --duration 30s --rate 5000
```

At 8,000 sequenced commits a second, three runs of `f9fa8bcd` for 15 s had a p99 lag of 190, 195 and 765 ms. The last lost a tenth of its CPU to the host.

The rest are two-phase runs of `98ed6fb` on 32 cores, with one generator. Every history was clean. The machine's host took up to 98 core-seconds from a run.

| | 5,000 a second, five runs | Goal | 8,000 a second, three runs | Goal |
|---|---|---|---|---|
| Committed, a second | 4,993 to 5,023 | all | 7,811, 7,959, 7,780 | 3,500 |
| Lag p99, ms | 194, 170, 250, **258**, 244 | 250 | 621, 361, 766 | |
| Commit p50, ms | 82 to 114 | | 191 to 475 | |
| Elections | 0 | 0 | 0 | 400 with the next row |
| Leaders handed over | 0 | | 375, 0, 0 | |
| Pushes for each commit | at most 0.01 | | at most 0.01 | 1 |

The three slower runs at 5,000 are those that lost 26 to 41 core-seconds to the host. On a quieter host, four runs of `f82614e` had a p99 of 112 to 126 ms.

On a quiet machine and with four generators, which is now the default for 100 stores, one run each of `b2fbd57` carried 5,000 at a p99 lag of 129 ms and 8,000 at 316 ms, with no election or move.

The stores use 25 of the 32 cores at any of these rates, in larger batches as the rate rises. What gives out first is the generator, which competes with them for the cores.
Earlier builds fell to 543 and 1,093 commits a second at 8,000 [for that reason](shedding.md#first-a-wrong-diagnosis). With four generators the machine has carried 14,000.

## On separate machines

These are single runs with 150,000 ranges, on shared VMs whose round trips were 5 to 7 ms at the median, and up to 68. [The journal](sequenced-at-size.md) has three more that we stopped, and what has changed since each.

| When steady | Carried | Lag p50 / p99, ms | Control's cores | History |
|---|---|---|---|---|
| [1,000 stores, 25,000 sequenced commits/s](runs/1000-stores.txt) | All | 622 / 1,485 | 5.9 | Clean |
| [400 stores, 250,000 sequenced commits/s](runs/400-stores-sequenced.txt) | **49%** | 349 / 11,257 | 6.2 | Not checked to its end |
| [400 stores, 250,000 two-phase commits/s](runs/400-stores-two-phase.txt) | 98.4% | Consumers fell behind, by a bug that is now fixed | 3.7 | Not checked to its end |

The runs below are of older code, with two-phase commits. Of the three on 400 stores, [the first two had to be stopped](size.md#400-stores), one with a checkpoint that was 190 s old. The figures below are the third's.

### 36, 144 and 400 stores

Each store had 375 ranges and 625 commits a second. [`deploy/bench-hosts.sh`](../internal/lab/bench/hosts.md) repeats these runs. The VMs lost up to 31% of their time to their hosts,
and their network was a tunnel with one thread in user space. These are single runs, and every history was clean.

| Steady | 36 stores | 144 stores | 400 stores | Goal |
|---|---|---|---|---|
| Build, and seconds | `d2e9404`, 60 | `98ed6fb`, 60 | `98ed6fb`, 135 | |
| Stores on a VM, and its cores | 4 on 8 | 2 on 4 | 4 on 7 | |
| Round trip between stores' VMs under load, ms | 4 to 5 | 2 to 19 | 14 to 59 | |
| Committed of offered, a second | 22,462 of 22,459 | 90,080 of 89,996 | 247,966 of 250,027 | 99%, met |
| Lag p50 / p99, ms | 86 / **143** | 232 / **704** | 724 / **1,522** | p99 250, 500 and 1,000: **missed** on 144 and 400 |
| Commit p50 / p99, ms | 63 / 151 | 100 / 366 | 312 / 4,618 | p50 within 25% from 36 to 144: **missed** |
| For each store: cores, MiB | 0.71, 275 | 0.68, 320 | 0.76, 324 | within 25%, met |
| For each commit: frames, pushes | 8.6, 0.00 | 7.0, 0.02 | 7.1, 0.01 | no growth, met |
| Elections, leaders handed over | 0, 0 | 0, 751 | 1,224, 6,836 | |

| Lag p50 / p99, ms, in windows of 15 to 30 s | 5,000 splits a minute | Old and orphaned locks | A rack of 8 killed |
|---|---|---|---|
| 36 stores | 90 / 147 | 146 / 316 | 83 / 346 |
| 400 stores, where the goal is 2,000 | 535 / **771** | 737 / **1,420** | 832 / **2,755** |

![Lag on 400 stores](images/400-stores.svg)

The run on 400 stores lasted four minutes where we meant five, and carried 98.8% to 99.5% of its load in each window after the warm-up. Its three consumers each got exactly the 119 million changes.
What was not carried gave up on conflicts: at 300 ms a commit, the hottest keys cannot be written seven times a second.
When the rack was lost, two consumers read from a capture node whose VM was losing 31% of its time. The third did not, and had a p99 of 1,023 ms.

Worse runs: 36 stores on other VMs had a p99 of 331 ms, and 144 stores at `f82614e`, four to a VM, had 1,312. On 36 stores the window of old locks had 196 campaigns, for which we have not found the cause.
[The journal](size.md) has the causes of the misses and what we tried. The full reports are in [runs/36-stores.txt](runs/36-stores.txt), [runs/144-stores.txt](runs/144-stores.txt)
and [runs/400-stores.txt](runs/400-stores.txt).

### Sixteen stores, old against new

Each store had a four-core VM, in racks of four, with 6,000 ranges and 10,000 commits a second together. `bb2b6f2` and `3b946b3` ran
alternately, twice each, on the same VMs. Every history was clean and the load was carried. Up to 6 ms of each lag is doubt between clocks.

| Lag p99, ms | `bb2b6f2` | `3b946b3` |
|---|---|---|
| Steady | 96, 163 | 106, 79 |
| Long and orphaned locks | 309, 313 | **156, 130** |
| A rack is cut off | 1,074, 1,177 | **255, 356** |
| … and returns | 122, 172 | 87, 96 |
| All that one store sends is delayed by 300 ms | 4,527, 4,546 | **1,214, 1,012** |

The windows are 10 to 14 s long. The full reports are in [runs/16-stores.txt](runs/16-stores.txt).

### Up to 64 stores, before that work

**The largest run then had 64 stores, 24,000 ranges and 40,000 commits a second together.** That is Harborline's share for each
store, and a sixth of its size.

Each store had a two-core VM, in racks of 8. Control, capture, the generators and the consumers had VMs of their own. The network
was a tunnel in user space, with a round trip of 2 ms or more, and some VMs lost up to 45% of their time to their hosts.

| Steady | 24 stores | 64 stores, first run | 64 stores, second run | Goal at 400 |
|---|---|---|---|---|
| Committed of offered, a second | 14,949 of 14,958 | 39,955 of 39,970 | 39,992 of 40,017 | 99% |
| Lag p50 / p99, ms | 153 / 348 | 389 / 8,046 | 281 / 1,570 | p99 250 |
| Maximum checkpoint age, ms | 450 | 1,290 | 1,691 | 2,000 |
| Commit p50 / p99, ms | 88 / 241 | 100 / 444 | 115 / 433 | |
| For each store: cores, MiB | 0.59, 235 | 0.60, 242 | 0.60, 240 | level |

| Under faults, 64 stores | First run | Second run | Goal at 400 |
|---|---|---|---|
| Long and orphaned locks: lag p99, ms | 12,483 | 861 | 1,000 |
| 5,000 splits a minute: lag p99, ms | 516 | 404 | 1,000 |
| A rack of 8 cut off: lag under 1 s after | 5.6 s | 6.0 s | 5 s |
| A store delayed by 300 ms: lag under 1 s after | 8.5 s | 17 s | 10 s |
| A consumer stalled for 70 s: catch-up, and capture's most memory | 2.5 times live, 418 MiB | 3.2 times, 398 MiB | 3 times |
| History | clean | clean | clean |

![Lag in the second run on 64 stores](images/64-stores.svg)

The rate held and the cost of a store stayed level, but **the lag goals were mostly missed.** These VMs were short of CPU:
the kernel and the tunnel took as much as the store, and a commit took five times as long as on one machine. The checkpoint is a minimum
over all stores, so it follows the worst VM. In the first run two stores kept falling silent and returning, just before and during the
12 s peak. [The journal](scale.md) has what we changed, and what we think limits the next step.
The full reports are in [runs/](runs).

On one machine, 100 real stores with 37,500 ranges kept a clean history, but used all 32 cores at 7,000 commits a second, with a p99
lag of 3.3 s. Control and capture have each run against 1,000 **simulated** stores: see [oracle.md](oracle.md) and
[capture-intake.md](capture-intake.md).

## Backups on three crowded cores

In both tables, three stores, control, capture, the load and the commands shared three cores of a busy AMD EPYC machine, so each store had less than one core.
The location was a local directory. Nothing has been measured on S3, on more stores, or with cores to spare.

`go test -run NONE -bench Speed -benchtime 1x ./integration/backup` gave these figures, in three runs of each.
There were two million rows of JSON (556 MB), which fit in memory. The files took about a quarter of that size.

| | For each store | Stores' CPU | Checkpoint lag p99 at 200 commits/s, which was 33 ms with no backup |
|---|---|---|---|
| Backup at the default rate | 34 to 47 MB/s | 17 to 23 ms for each MB | 101 to 146 ms |
| Backup with no limit | 31 to 43 MB/s | 18 to 24 ms for each MB | 105 to 151 ms |
| Restore of rows | 81 to 82 MB/s of replicas | 11 to 12 ms for each MB | |
| Replay of the log | 67,000 to 88,000 changes/s, of which it leads a third | | |

These are from one run of `rangefeed bench --scenario aged --only backup,restore --stores 3 --held 1GB --rate 500 --duration 20s`.
Each store held 1 GB of random values with `--memory 512MiB` and no page cache. The original's reads of its disk each took 0.75 ms longer.

| | For each store | Checkpoint lag p99, which was 17 ms with no backup |
|---|---|---|
| Backup at the default rate | 28 MB/s | 99 ms |
| Backup with no limit | 24 MB/s | 289 ms |
| Restore of rows | 92 MB/s of replicas, or 51 over the whole command | |
| Replay of the log, which had only 19,000 changes | 33,000 changes/s that it leads | |

## Before and after fewer turns

These runs alternated on 32 cores, to check [the last change to the store's pacing](fewer-turns.md). Every history was clean. The host took 76 to 617 core-seconds from the runs with a star.

| | Lag p99 | Commit p99 | Stores' µs a commit |
|---|---|---|---|
| 50,000 a second for 60 s, before (`05089150`) | 78\*, 41, 40 | 1,702\*, 72, 55 | 322\*, 318, 315 |
| … after (`a93a01c6`) | 35, 29, 27 | 51, 43, 45 | 300, 294, 298 |
| The reference load for 15 s, before | 378\*, 10.0, 7.6 | 16,480\*, 22, 18 | 4,925\*, 537, 483 |
| … after (`62873016`) | 25\*, 10.2, 7.7 | 45\*, 29, 20 | 528\*, 464, 422 |

An earlier run of nearly the new code, on a busy host, committed only 22,000 of 50,000 a second.
Some hours before, three runs of 60 s at the reference load had a lag p99 of 10.5 (7.9–13.4) and cost 586 µs (524–595), against 86 (67–225) and 778 (716–779) for `ee6a5eae`.

## Earlier runs beside the peers

| | Transactions/s | Commit p50 | Commit p99 | Event p50 | Event p99 | Servers' CPU | Clients' CPU |
|---|---|---|---|---|---|---|---|
| Rangefeed, commit order | 5,000 | 7.4 (7.3–7.5) | 11.1 (10.5–11.6) | 9.2 (9.1–9.3) | 13.3 (12.2–14.5) | 543 (535–550) | 189 (185–191) |
| MongoDB 7.0 change stream, nudged | 30 | 14.6 (14.1–15.3) | 17.5 (17.0–17.9) | 22.3 (21.5–22.5) | 27.9 (26.6–29.0) | 136,056 (136,056–136,778) | 6,556 (6,333–6,556) |
| etcd 3.7 watch, three members | 5,000 | 2.9 (2.9–3.1) | 7.7 (7.2–8.7) | 2.8 (2.8–3.1) | 7.6 (7.1–8.5) | 303 (295–317) | 87 (85–91) |
| PostgreSQL 15 logical replication | 5,000 | **0.68** (0.66–0.74) | **2.1** (1.6–2.4) | **0.73** (0.71–0.81) | **2.3** (1.8–3.3) | **107** (104–113) | **76** (75–77) |

The first two rows alternated at commit `9e126661`. Each was the only load on a new cluster and was measured for 2 s, so MongoDB's p99 is the slowest of 60 transactions.
The other two rows are from an earlier run (`56dcc19`), and were measured for 4 s.

500,000 changes, to one Go consumer, from the page cache. These figures are of older code (`56dcc19`), and MongoDB was not in that run.

| | Thousand changes/s | Servers' CPU | Client's CPU |
|---|---|---|---|
| Rangefeed, from capture's log | **3,460** (3,026–4,143) | 0.74 (0.65–0.89) | 0.57 (0.53–0.64) |
| Kafka 4.4, one partition | 2,408 (2,238–2,953) | **0.14** (0.13–0.18) | **0.52** (0.36–0.54) |
| PostgreSQL, decoding in a query¹ | 450 (422–461) | 1.6 (1.5–1.6) | 1.1 (1.0–1.4) |
| Rangefeed, from the stores | 225 (219–246) | 18.3 (17.6–19.6) | 0.64 (0.60–0.74) |
| etcd watch | 174 (93–215) | 6.4 (6.2–14.0) | 1.5 (1.2–3.3) |
| PostgreSQL logical replication | 97 (97–98) | 10.3 (10.2–10.3) | 9.2 (8.8–9.5) |

¹ Added afterwards, and measured in three runs of its own on the same kind of machine (`bc67487`). In those, the
replication stream did 102 (101–107).
