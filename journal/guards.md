# Guards, and the model of the log of decisions

**Problem.** With [the log of decisions](../docs/operating.md#keep-slow-stores-from-delaying-the-feed), capture runs ahead of the frontier. Two-phase commits are not in that log, so capture must know where one may still come.
A *guard* tells it: a span in the log, with a stamp and a life. The design that this began from had three costs for TiKV's clients, which gain nothing from the log.

- Guards could never stop, even with the log off, because a model had shown that a store which stops guarding lets capture pass an old lock. So every cluster would have paid for them from its upgrade on.
- No batch could be complete before every store had reported that it guards. One dead store would have kept the log off, and the report had to survive restarts and old disks.
- A range with two-phase locks could be resolved only under a guard. So guards could hold the frontier, which is the fallback for everything else.

None of the three is in the code.

## A gap in the log is a guard of all keys

Capture is blind after any gap in the log, until its whole frontier is a second past the gap's end. That is exactly what a guard of all keys does. So the oracle names its latest gap with every timestamp and beat,
and a store treats the gap as a guard. While the log is off, the gap reaches the present, and the store needs nothing else. An oracle of the release before names no gap, which reads as "never logged" and is true.

So stores always follow the rules for guards, from their start and at any cluster version. They keep no flag, report nothing and ask for nothing while the log is off.
Cluster version 4 already says that all stores are of this release. The oracle also stops logging after 5 s without a logged transaction, so a cluster with only TiKV's clients pays nothing even with the log on.

The price is that no log may ever be continued across a gap. A deposed oracle may have named one that is on no disk. So each change of oracle made capture blind for a second, until [an oracle came to log the start of each gap](bridging-oracles.md).

| Option | Why not |
|---|---|
| Guards from version 4 on, stamped but not logged while the log is off | A first prewrite waits for the oracle in every cluster, and an idle store sends the oracle several messages a second |
| Begin to guard when the log is first asked for, and report | Free until then, but never again afterwards. It needs a durable flag in each store and in the roster, and waits for dead stores |
| Ask for the guard while the lock is replicated, and delay only the reply | Right for honest clients. One that does not wait for the reply can commit below the guard's stamp, and a new leader cannot know that stamp without a second entry |
| **Name the gap with each timestamp** | Chosen. Two fields, and no state |

## A guard never holds a range back

The first version kept a range below the end of its guards, and let a new guard count only once the locks had been pushed past its stamp. The simulation broke that within 33 seeds.
A slow client's lock may trail the fence by over a second. A new leader has no guard for that past, so it stood still for as long, and a range that moved again began the wait again.
The checkpoint was 2.8 s old where 2 s are promised. I had noticed the wait on paper, and had taken it for 30 to 60 ms.

The old leader's guard is still holding capture at that moment, since the frontier has not reached its end. So the new leader needs only to tell capture to keep holding, and its stream is the quickest way.
It now resolves the range as it always has, and the frame says `unguarded` if that is beyond its guards. Capture takes the timestamp as it takes a slice of a catch-up, and is blind until a second past it.
The frontier is thus the same with and without guards, whatever becomes of the oracle or the log. A late renewal costs a second of the join's gain, and nothing else.

## When a store asks

| Case | What it does |
|---|---|
| A range's first two-phase lock in a while | The prewrite waits for a guard of that range, with a life of 250 ms |
| A lock is taken or still there after half of that life | It asks for the next, with a life of 1 s. So a range with a lock every 500 ms or sooner waits only once |
| Eight ranges need one within a second | It keeps a guard of all keys, renewed three times a second, until fewer than three do for two seconds. No prewrite waits, and the checkpoint is the frontier |
| A split | Both halves keep the guard |
| A merge or an election | The range's own guards are dropped, even one that is on its way. Gaps and guards of all keys still count |

I chose eight by reasoning and did not tune it. The floors of the design's trial put the p99 lag among 400 stalling stores at 350, 700 and 1,070 ms with 1, 4 and 20 guarded ranges, against 2,275 ms at the frontier.
So little of the gain is left once one store alone has eight.

Later the count was changed, since a range that needs a guard all the time makes no prewrite wait. Such a range now counts for a sixteenth of one that is new in that second.
So forty ranges with steady two-phase traffic keep their own guards, and the join waits for their one store, where eight used to hand the whole cluster to the frontier. A store on which eight *new* ranges a second take a lock still does that.
This has a unit test and no measurement.

## What guards cost

These are from a quiet machine of 32 cores, with three runs of each, taken in turn.

**With the log off, nothing that can be measured.** The reference load in two phases (`rangefeed bench --commit two-phase --duration 10s`, 20,000 a second) ran with one generator against the nodes from just before guards, and from 30 minutes of changes later.

| Median (range) | Without guards | With them |
|---|---|---|
| Commit p50, ms | 19.9 (19.2–21.4) | 20.0 (18.8–20.2) |
| Commit p99, ms | 30.2 (28.9–46.6) | 31.2 (28.5–34.6) |
| Lag p99, ms | 30.6 (29.9–55.4) | 31.8 (29.3–34.7) |
| The stores' µs a commit | 407 (392–461) | 413 (383–418) |

**With the log on, beside sequenced writers, a sparse prewrite waits for one round of the log.** [A probe](guards-probe.patch) ran 500 sequenced commits a second on three stores and 120 ranges, and timed TiKV's client as it committed one random key.
That time is a prewrite, a timestamp and a commit. Six such clusters shared the machine's disk, with five cores each.

| TiKV's commits a second | p50 with the log off, ms | With it on | Prewrites that waited | Of 16,000 changes, joined ahead |
|---|---|---|---|---|
| 4 | 9.6 (9.3–10.5) | 13.6 (13.2–15.5) | All | 10,000 to 11,400 |
| 20 | 8.7 (8.1–9.8) | 11.0 (10.5–11.9) | 28 to 45% | 2 to 232 |
| 300 | 10.0 (9.3–11.1) | 11.2 (10.6–12.4) | None | 2 to 20 |

So the aim that TiKV's clients are no slower is missed in that one case, by 4 ms. I know of no safe way to overlap the guard with the lock's replication. The last row's 1 ms is not from guards, since no prewrite waited, and I did not trace it.

The middle row had both costs. Each store was near the limit of eight, and went to and fro, while one guard of all keys anywhere stops the join. That is why the guard of all keys now stays until fewer than three ranges need it.
The table is from before that change, whose effect I have not measured.

## The model

`internal/lab/commitmodel` has three parts for this. Each rule in `rules.go` has a world in which the search breaks a promise without it.

| Part | What it has | Rules | States in CI |
|---|---|---|---|
| `decisions.go`, `restore.go` | The existing model of a transaction, with the log, bars, both modes, a deposed oracle, trimming, demotion, and disks that are set back | 21 | Up to 410,000 a world |
| `copies.go` | One epoch's log on three disks, its successors, and old disks | 6 | 160,000 |
| `guards.go` | One two-phase lock, its guards and gaps, elections, merges, an upgrade, and the join | 13 | Up to 300,000 a world |

The model of guards first had two locks and a stream that broke, and needed over 4 million states. One lock is enough, since another can only hold the range back.
With `-large`, 14 more worlds of up to 17 million states hold too. One with every fault of the guards at once outgrew 8 GB, and was cut in two.

These rules were in neither the design nor its review. I found them on paper while writing the model, before the log was built, and the search then confirmed each.

| Rule | What happens without it |
|---|---|
| A bar binds later epochs too. In the code, an epoch stamps only transactions that began in it | A deposed leader's unsent vote goes to the next oracle, which stamps what a bar has rolled back |
| A vote without the logged bit is dropped while batches are complete | Capture delivers a transaction that its anchors then roll back |
| It is the oracle that says that a verdict is unsure | A store that has not heard of the new timeline rolls back on a log that was set back |
| An unsure verdict counts only once the leader has been confirmed | A deposed leader says "never", although its successor has committed on the log's word |
| A logged anchor tells of its commit only once that is replicated | A deposed leader passes on a stamp that control has since lost, and its successor rolls back |

**What the model leaves out.** At first a verdict could change from a stamp to none, but never back. [That hid a tear](bugs/two-restores-could-tear-a-logged-transaction.md). The model has no serials, and the bound of 5 s is little more than its own promise restated.

## The simulation

`TestSeedsWithALog` runs the real sequencer, verdicts, guards and join over a modelled log. The log is switched at random, is slow, loses unsynced batches in a failover, and on one seed in four is lost altogether.
On half of the seeds, stores and capture nodes stall as shared machines do. Beside the usual checks, the audit holds each watermark to the rule of guards, since the join's other waits would hide most breaches.
[The planted bugs](planted-bugs.md#the-log-of-decisions) show what it catches.

The first 1,500 seeds pass. They found the wait of a new leader that is described above, and nothing in the log or the join.

## Real processes

The clients of `rangefeed verify` took two-phase locks all the time. With the log on, that makes stores keep guards of all keys, and a clean run would have said little about the join.
So with `--decision-log` they now have lulls, and the summary counts the seconds in which a capture node's join led.

All these runs were on a crowded machine and without the trial, so they say nothing of timing.

| Mode | Faults | Seconds | Seconds in which the join led, added over both capture nodes | Result |
|---|---|---|---|---|
| On | Kills, pauses, a cut-off oracle, old and wiped disks of all roles | 60 | 35 | Clean |
| Switching, two shards | Most kinds, with power cuts, clock skew and three set-backs | 100 | 17 | Clean |
| On, three stores | Old, wiped and corrupt disks, and 13 cuts of control | 120 | 103 | Clean |
| On | Kills and power cuts, with a backup and its restore | 60 | 16 | Clean |
| Shadow, one control node, two shards, a bulk load | Full and slow disks, power cuts, clock skew | 90 | 16 | Clean |
| On, after an upgrade from the release before | Pauses, a cut-off oracle | 170 | 27 | Clean |
| The same, with kills | Kills, pauses, a cut-off oracle | 100 | 0, since the upgrade took the whole run | Clean |
| The same, with old and wiped disks too | | 200 | 0 | The upgrade never ended. One capture node kept a permit, and the other waited for it. The log was not yet on |
