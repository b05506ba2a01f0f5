# The simulation, and whether it can fail

**Problem.** The bugs that hurt a feed need three or four things to happen within a millisecond of each other.
Real processes try a few such moments a minute and cannot repeat one.

**Choice.** [`internal/lab/sim`](../internal/lab/sim) runs the real cores, from a prewrite to a consumer's
checkpoint, on one goroutine over a simulated network, clock and disk. A seed picks the limits (often tiny), the
mix of faults and every delay. Six seconds of storm are followed by a healed phase, in which the checkpoint must
advance, every lock must go and the replicas must agree. The history is judged by the same checker as a run of
real processes. A seed costs about 65 ms of one core, so the 2,000 of `make test` take about a minute on two.

```
go test ./internal/lab/sim -run TestSeeds -seeds 100000 -timeout 0 -v   # and how often each rare path ran
go test ./internal/lab/sim -run TestSeeds -seeds 1 -seed 7 -v           # one seed, with its story
```

Not in it: the shells (sockets, pacing, Pebble), control but for its horizon and frontier, capture's log on disk,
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
2,000 seeds are a smoke test and no more.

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

One failure was not fixed. In seed 285704 of `1915379`, a leader's disk was set back by its last sync, and the one follower that had
the entry was cut off before it could win an election. A commit was lost. That is the limit that [the guarantees](../docs/guarantees.md#the-fault-model)
state, and we left the simulation free to reach it again. Any change to the code shifts what a seed does, so a passing run is a sample and no proof:
at about one failure in 200,000 seeds, more are likely to be there.

## Planted bugs

[All 45 are caught](../docs/planted-bugs.md). On the first try one survived: an oracle that answers without
confirming its epoch. The test that pauses an oracle and wakes it passed all the same, probably because the woken
process hears of its successor before it reads the request. A new test kills both peers and demands silence.

Eight get past 2,000 seeds, and fall only to directed tests. One is the catch-up bug above, put back. The others:

- `gap-unnoticed` and `hold-ignored` need what is not simulated: a lost frame inside a stream, and named consumers.
- `frozen-advances` may be harmless here. A write to the merged range needs a quorum that has applied the merge,
  and applying it withdraws support from the right range. We keep the rule, since that argument is a delicate one.
- `campaign-before-sync`, `echo-before-regrant`, `absent-unconfirmed` and `scan-ignores-horizon` each need several
  coincidences before anyone can see harm. These are the simulation's known blind spots.
