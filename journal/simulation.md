# The simulation, and whether it can fail

**Problem.** The bugs that hurt a feed need three or four things to happen within a millisecond of each other.
Real processes try a few such moments a minute and cannot repeat one.

**Choice.** [`internal/lab/sim`](../internal/lab/sim) runs the real cores, from a prewrite to a consumer's
checkpoint, on one goroutine over a simulated network, clock and disk. A seed picks the limits (often tiny), the
mix of faults and every delay. Six seconds of storm are followed by a healed phase, in which the checkpoint must
advance, every lock must go and the replicas must agree. The history is judged by the same checker as a run of
real processes. A seed costs about 75 ms of one core on a busy machine, so the 2,000 of `make test` take a little over a minute on two.

```
go test ./internal/lab/sim -run TestSeeds -seeds 100000 -timeout 0 -v   # and how often each rare path ran
go test ./internal/lab/sim -run TestSeeds -seeds 1 -seed 7 -v           # one seed, with its story
go test ./internal/lab/sim -run TestOnPebble -pebble-seeds 5000 -v      # on the real engine
go test ./internal/lab/sim -run TestWithChurn -churn-seeds 5000 -v      # with churn
go test ./internal/lab/sim -run TestWithSwappedDisks -swap-seeds 5000   # with disks that are swapped
go test ./internal/lab/sim -run TestAmongManyStores -large-seeds 5000   # with the fences and the patience of a large cluster
go test ./internal/lab/sim -run TestSeedsWithALog -log-seeds 5000       # with the log of decisions, the join, and nodes that stall
```

`make test` also runs 200 seeds **on the real engine**: Pebble and the Raft log's files, on a file system in memory that
tears unsynced writes. Their sizes are shrunk until a run flushes, compacts and ingests. Every write also goes to the model
of the engine, and after a power cut the real one must equal the model as it was at the last sync or at some later group.
Such a seed costs about ten times as much, and may not replay exactly, since Pebble's goroutines decide what a cut leaves.
So it stands beside the model and not in its place.

Another 200 run **with [churn](../internal/lab/sim/churn.go)**, at about twice the cost of a plain seed. Up to nine ranges on three to seven stores are reshaped up to twelve times as often, and stores settle their doubts
from the real directory, which a restart of control empties. The storm ends with a lost or old disk, often after a power cut and while a store that was cut off amid a step returns. Encores follow one another: more
old disks, one failure some seconds after every store has restarted, and restarts after a dead store's repair. In the last two the feed must go on without that store.

In 100 more, one store is started again and again from [any disk that it has ever had](../internal/lab/sim/swaps.go), also one that was set aside and holds writes that its successor never made.
Control hears its count only through moves, and its peers have mostly restarted. The first 20,000 seeds passed, and each admitted about nine such disks. Of 300 seeds, 11 catch the planted bug `absent-witness-excused`, and 13 `tails-ignored`.
They do not need control's rule on incarnations, which matters only if another store is lost as well.

The oracle asks the real limiter, and in one seed of four it also sheds at random, so the checker sees shed prewrites and their
rollbacks that write nothing. Work takes no time in the seeds. It does in [the model of an overload](shedding.md#in-the-simulation).

Not in it: the shells (sockets, pacing), control but for its horizon, frontier and limiter, capture's log on disk,
its cursors and its API. `rangefeed verify` covers those. A seed's story changes with any change to the store, so
each bug that a seed finds is pinned by a directed test and not by its number.

## What we changed after the first version

- **Every watermark is audited.** A consumer sees only the minimum over all ranges, and in a storm some range
  usually lags, which hides another's lie. Now each store's claim about each key is held against every commit
  anywhere, earlier or later. The audit was the first to object to 11 of the 34 planted bugs that seeds catch.
- **Ambushes.** In half of the runs, a split, merge, election or snapshot may be followed within 2 ms by a crash,
  pause or cut of that very store.
- **Deposed leaders last longer.** A store's clock may stop or race, and its inbound links may all be slow, so it
  goes on believing that it leads. One reader keeps asking the leader that it knows.
- **Late things.** Prewrites are repeated after their transaction's end, control answers from the past, and
  consumers replay from seconds ago while slow scans race the horizon.
- **A fault of the test itself.** A few seeds in 10,000 reported a lost commit that was none. A delete's client
  had never heard back, and the delete was collected before any consumer saw it, so the checker took it for
  aborted. Unknown outcomes are now settled from the audit's record of commits. That is stricter: the checker no
  longer accepts either fate.

## Plots

Eight planted bugs got past 2,000 seeds, and each such blind spot is a place where a real bug could hide. More random faults would not have
helped: these need four or five events in order. So a [plot](../internal/lab/sim/plots.go) scripts the order, and leaves the timing, the
cast and all other faults to the seed. Two runs in three have one kind of plot beside the storm.

| Plot | Aimed at |
|---|---|
| A leader is deposed with its clock stopped, and stores go on asking it | Answers about primaries |
| A commit timestamp is taken, its primary raised, and the leader replaced: by a transfer, a crash, a half-done merge, or an heir that learns too late that it leads. The others get no fences | Floors, which only a leader knows |
| A leader goes deaf, talks on, and dies | Suspicion |
| Garbage is collected between the steps of a replay; a commit lands behind a scan that has passed later rollbacks | Catch-up |

Three more lose a disk at the very edge of the fault model, where any further fault would excuse a lost commit. They are
[encores](../internal/lab/sim/encores.go): one run in four plays one after the cluster has recovered, and must recover again. A leader loses
its last sync; a follower loses its last few while every witness restarts; a follower sleeps through a split and the leader's disk is wiped.

With them came:

- **Clients as they are.** Two writers in three commit a primary together with its range's secondaries. Some keys are only locked. Some
  writers misname their primary. One run in six has twelve clients.
- **Three more audits,** which object before any consumer could: no answer to an ask is above the real commit, no locked key was written
  under its transaction, and no store leads a term that its disk lacks. The last needed no plot to catch `campaign-before-sync`.
- **Long absences.** No fault had lasted over 2 s, so no timer longer than that had ever fired under one. One storm in sixteen now lasts
  18 s, with stores away for up to 12.
- **Weather,** which lasts a whole storm: frames that come late, twice, or to the receiver's next process; snapshots that take over a
  second; turns of 15 ms.
- **More lost disks:** another, as soon as the last is replaced everywhere.

Most plots missed at first, and only a planted bug showed it. The deposed leader was never deposed: with its clock stopped it did not
notice that it was deaf, so its peers kept faith in it. In another the client gave up before the new leader was elected. **A plot proves
nothing until it has caught the bug that it is aimed at.**

## What it found

| Bug | How rare |
|---|---|
| [A leader withheld the snapshot that it needed](bugs/leader-withheld-the-snapshot-it-needed.md) | Seed 37 |
| [A removed replica was never dismissed](bugs/removed-replica-was-never-dismissed.md) | Seed 159 |
| [An idle follower never learnt the commit index](bugs/idle-follower-never-learnt-the-commit-index.md) | Seed 278 |
| [A leader inherited its own removal](bugs/leader-inherited-its-own-removal.md) | Seed 729 |
| [A deposed leader spoke for its successor's term](bugs/deposed-leader-spoke-for-its-successors-term.md) | 1 in 600 |
| [A catch-up crawled on a fresh store](bugs/catch-up-crawled-on-a-fresh-store.md) | 1 in 2,000 |
| [A removed replica followed a resigned leader](bugs/removed-replica-followed-a-resigned-leader.md) | 1 in 10,000 |
| [A range stayed frozen for ever](bugs/range-stayed-frozen-for-ever.md) | 1 in 16,000 |
| [A catch-up stepped over a late commit](bugs/catch-up-stepped-over-a-late-commit.md) | 3 in 100,000 |

All but the last are failures to recover, which only the healed phase shows. The last lost a change, and says that
2,000 seeds are a smoke test and no more. Since then:

| Bug | How rare |
|---|---|
| [A late append named a dead leader](bugs/late-append-named-a-dead-leader.md) | Seed 853, after over a million had missed it |
| [A removal took a split with it](bugs/removal-took-a-split-with-it.md) | 2 in 4,000, by an encore |
| [An old disk forgot a freeze](bugs/old-disk-forgot-a-freeze.md) | 3 in some 45,000, by an encore |
| [A late leader vouched for an inherited floor](bugs/late-leader-vouched-for-an-inherited-floor.md) | 1 in some 20,000, by the audit of answers |
| [An unconfirmed removal was announced](bugs/unconfirmed-removal-was-announced.md) | 1 in 8,000 |
| [A merge remembered a writer](bugs/a-merge-remembered-a-writer.md) | 1 in some 23,000, with churn |

Reading found what 10,000 seeds had not: [a term that could be won twice](bugs/candidate-led-a-term-it-could-forget.md),
[a vote destroyed too soon](bugs/removed-replica-left-while-its-vote-was-needed.md) and
[a sweep begun too soon](bugs/first-append-lifted-the-bar-on-sweeping.md). A directed test showed each before its
fix. Those tests use a rig of real hosts in which nothing moves unless the test says so.

## Runs

Seeds 1 to 20,000 passed at commit `2b87598`, in 178 s on 8 threads of a shared 32-core machine. They made 840,079
commits, 309,339 campaigns and 211,048 snapshots, lost 62,579 unsynced groups, wiped 2,938 disks and set 3,265 back.
That commit still had the last bug above, which first shows at seed 53,799.

Longer runs, on VMs, each found something that the shorter had not. Every failure has a file in [bugs/](bugs) and a directed test.

| Commit | Seeds | Failed | What |
|---|---|---|---|
| `186f2b8` | 124,000 | 3 | [a lost change](bugs/catch-up-stepped-over-a-late-commit.md) |
| `8688cd3` | 420,000 | 4 | [no election](bugs/leaderless-replicas-never-learnt-a-commit.md) twice, [a lost range](bugs/snapshot-skipped-a-split.md), [an undone commit](bugs/old-disk-lost-a-sync-that-nobody-saw.md) |
| `1915379` | 450,000 | 2 | [a stuck range](bugs/deposed-leader-ignored-a-stranger.md), and the case below |
| `ed39152` | 560,000 | 1 | [a leftover replica](bugs/late-snapshot-named-a-dead-leader.md) |
| with that fixed | 240,000 | 0 | |

With plots, on 12 threads of a shared machine:

| Commit | Seeds | Failed | What |
|---|---|---|---|
| `fb41efd` | stopped after 45,000 | 3 | a forgotten freeze |
| `f5a6dad` | stopped after about 20,000 | 1 | an inherited floor |
| `3d65c79` to `09546ec` | 100,000 | 0 | before there was weather |
| `9001b4f` to `e4cb6ef` | 175,000 | 0 | |
| `2d221a9`, altered for one run | 25,000 | 0 | three to six stores; far more ambushes, encores, long storms and lost disks |
| `cba098c` | 100,000 | 0 | |
| `75fa390`, the same code | stopped after about 55,000 | 1 | [a range that control never heard of](bugs/removal-took-a-split-with-it.md) |
| `3b946b3`, the same seeds | 100,000 | 0 | |

In seed 285704 of `1915379`, a leader's disk was set back by its last sync, and the one follower that had the entry was cut off before it
could win an election. A commit was lost. We first took that for the limit that [the guarantees](../docs/guarantees.md#the-fault-model) state.
It was wider, since the witness had been within reach, and [is now closed](bugs/old-disk-lost-a-sync-that-nobody-saw.md). So is the rest: [a store now waits for every witness](bugs/an-old-disk-voted.md), and the simulation sets disks back by any amount with all of them away.

Any change to the code shifts what a seed does, so a passing run is a sample and no proof. Each new kind of fault or audit has found
something within 50,000 seeds, so the next bug more likely hides behind what is not simulated than behind a rarer seed.

## Planted bugs

[All are caught](planted-bugs.md). On the first try one survived: an oracle that answers without
confirming its epoch. The test that pauses an oracle and wakes it passed all the same, probably because the woken
process hears of its successor before it reads the request. A new test kills both peers and demands silence.

Eight used to get past 2,000 seeds. Of the bugs in the cores that the simulation runs, these three still fall only to directed tests:

- `gap-unnoticed` and `hold-ignored` need what is not simulated: a lost frame inside a stream, and named consumers.
- `frozen-advances` may be harmless here. A write to the merged range needs a quorum that has applied the merge,
  and applying it withdraws support from the right range. We keep the rule, since that argument is a delicate one.

`echo-before-regrant` is now caught, but only because a witness's word travels with its grants. For support itself it seems harmless: a gap
discards the grants anyway, and each that comes later is true.
