# Winning back what the Raft path wastes

**Problem.** A commit cost the stores about 720 µs at the reference load, and the one loop limited the peak to 35,000 commits a second.
A trial with a Raft of our own doubled that peak. We keep etcd/raft, because the simulation missed three of five bugs that were planted
in that trial. So the trial is the measure of the waste, and this entry is about removing it with the library.

## The profile

Three stores had 1,000 ranges and 3,000 commits a second (2,500 in the second column), on six cores that other work shared. Profiles came from `/debug/pprof/profile`.
The loop took 60% of the stores' CPU. These are shares of the loop.

| | Before | After changes 1 and 2 |
|---|---|---|
| Raft's `Step`, with proposals | 21% | 18% |
| `Ready` | 9% | 4% |
| `HasReady` | 5% | 3% |
| `WithProgress` | 3% | 4% |
| Applying entries | 18% | 19% |
| Evaluating requests, without Raft | 10% | 14% |
| Allocating, within all of those | 15% | 9% |

The library made about 70% of the process's allocations. Since version 3.7 every field of a message is a pointer, so one message
is seven or eight allocations, and a Ready that appends and applies makes four messages only to talk to us.
Much of the rest is cache misses: a group's state is spread over a dozen objects and two maps, and is cold at almost every visit.

**Roofline.** This is an estimate. A commit is 4.06 entries, each on three replicas. A replica must copy an entry two or three times (0.3 µs)
and touch about three cold cache lines (0.35 µs each), and each of eight acknowledgements touches one more. That makes about 20 µs a commit.
The library took 38% of 60% of 667 µs, or 150 µs, before the cost of collecting its garbage.

## The changes

1. **A steady follower does without Raft** (`follower.go`). When its own leader, in its own term, adds entries to the very end of its log, Raft has nothing to decide.
   The driver appends, holds the acknowledgement for the sync, and applies the writes that the leader says are committed. Elections, conflicts, snapshots,
   changes of members and the leader's rule for committing all stay in the library. This changed none of 260 digests of the simulation,
   and `TestASteadyFollowerDoesJustWhatRaftWould` compares the two paths frame by frame.
2. **A range's writes of one turn are one proposal** (`group.go`). They stay separate entries, but draw one append and one acknowledgement for each replica.
   The leader counts its uncommitted bytes itself, since it must know at once whether a write was taken. So a split or a change of members is no longer refused by a full log.
3. **Acknowledgements that commit nothing wait. This one stayed a patch,** and [a later form of it](peak.md#the-changes) was merged. A leader visits Raft five times for an entry: to propose, for three acknowledgements, and at a tick.
   With the patch, its own acknowledgement waits for a follower's, and the second follower's waits for the next proposal or tick. The log also keeps its last term,
   because to read that from an old entry is a cache miss. It passed the tests of `replica` and 260 seeds, but its gain was within the noise of the only benchmark that it met.

## What each gained

`BenchmarkCommitsOnManyRanges` ran three times for each build, with 20,000 commits, on a crowded machine. The CPU time includes its setup.
In that rig all of an entry's acknowledgements come close together, so it understates change 3.

| | Allocations a commit | Bytes | User CPU, s |
|---|---|---|---|
| Before | 400 | 28,812 | 2.29, 2.32, 2.68 |
| Change 1 | 262 | 21,742 | 1.96, 1.98, 2.05 |
| 1 and 2 | 237 | 20,321 | 1.79, 1.98, 2.15 |
| 1, 2 and 3 | 237 | 20,513 | 1.77, 1.89, 2.05 |

`rangefeed bench` ran on each build in turn, on 32 cores of an AMD EPYC and on disk, for 12 s at the reference load and for 8 s at `--rate 45000`. The histories were clean.
**The host was busy:** it withheld 35 to 95 core-seconds from each pair of runs, the most from the new build's. It withheld 1,205 from the old build's first pair, which timed out and gave no figures.

| | Before | Changes 1 and 2 |
|---|---|---|
| Reference load: lag p50, ms | 45, 38 | 29, 26, 23 |
| … lag p99 | 134, 93 | 77, 56, 54 |
| … commit p99 | 106, 82 | 77, 52, 49 |
| … stores' µs a commit | 671, 684 | 668, 665, 672 |
| 45,000 offered: committed a second | 33,698, 33,743 | 32,784, 37,162, 32,697 |
| … lag p99 | 169, 187 | 256, 235, 353 |
| … stores' µs a commit | 490, 487 | 465, 432, 454 |

So lag at the reference load fell by about two fifths. We had expected a commit's cost to fall too, and it did not. Our guess is that a cheaper turn only
buys more turns, each with its frames and its sync, until the pacer's budget is spent. **Neither build carried 45,000, and the new one's lag p99 was worse in that overload.**
We do not know whether the host or the change made it so. We did not search for the peak, or time changes 1 and 2 apart on real processes.

A second series, at 38,000 a second, settled nothing, since the host withheld 82 to 140 core-seconds from each run. Two of the old build's runs and one of the new one's passed our limit of 22 s.
The old build then committed 26,723 a second at a lag p99 of 269 ms, and the new one 32,658 at 279 and 23,964 at 329.

A third series alternated `a208261c` with `90051e4f` on 32 cores, for 12 s at the reference load and 10 s at 40,000 a second. Every history was clean.
The host was busy in the first round, and quiet in the other two.

| By round | Before | After |
|---|---|---|
| The reference load: lag p99, ms | 144, 83, 79 | 61, 54, 42 |
| … commit p99, ms | 105, 58, 50 | 47, 43, 36 |
| … stores' µs a commit | 764, 713, 695 | 735, 688, 660 |
| Committed of 40,000 a second | 25,376, 31,400, 30,997 | 32,949, 39,955, 36,932 |
| … lag p99, ms | 474, 172, 289 | 241, 76, 176 |

So at this rate the lag is no worse in an overload. The new build carried all 40,000 only in the round whose warm-up did not fall behind.

Last we alternated `ee6a5eae` with `fa8fb4c7`, which has these changes, the store's new shape and the fixes for restores. The commands were `bench --duration 60s` and `bench --scenario rack-loss --duration 10s`.
Every history was clean. The host withheld 383 core-seconds from the run with a star.

| By round | `ee6a5eae` | `fa8fb4c7` |
|---|---|---|
| The reference load: lag p99, ms | 97, 66, 61 | 55, 39, 44 |
| … commit p99, ms | 87, 52, 47 | 56, 36, 37 |
| … stores' µs a commit | 729, 715, 697 | 695, 655, 678 |
| … control's µs a commit | 103, 104, 103 | 105, 106, 109 |
| A rack with 3,000 leaders falls silent: lag p99, ms | 610\*, 326, 336 | 312, 273, 319 |
| … and returns | 461\*, 266, 265 | 126, 102, 84 |

## What failed, and what we did not try

- **Appending behind the library's back, and telling it later.** It reads the last index from our log, so we guessed that a heartbeat would bring it up to date.
  But it caches where its unstable entries begin, and it panicked on the fourth seed. So a steady follower drops its `RawNode`, and makes a new one when it next needs Raft, as after a restart.
  That takes 104 allocations and took 25 µs on a crowded machine (`BenchmarkRestartRaft`). A store that loses a peer pays it for each range that the peer led and that has been written:
  about 25 ms for 1,000 of them. We feared a slower failover, but the lost rack above shows none.
- **Ready without `AsyncStorageWrites`** would save the four messages. But `Advance` then counts the leader's own entries as synced, so it would have to wait for the disk. We did not try it.
- **The same shortcut for leaders** would be our own rule for committing, which is what we decided against.
- **Stepping groups side by side** was not built, for want of time.

## What to do next

[A later entry](store-cpu.md) has the results of the first two.

1. Repeat those runs on a quiet host, for 60 s and at 35,000 and 40,000 too, with and without the patch. Profile the overload, to see what limits it now.
2. Step leaders side by side. All of a group's input now waits in its `group`, and `replica.raft` touches nothing of the host's but `scratch`.
   So workers, each with a `scratch`, could call it and take the first Ready for the dirty leaders, and the loop could handle those in the usual order, which keeps the simulation deterministic.
   That could take about a fifth off the loop. It would add CPU, since to wake a thread costs 50 µs, so it suits only turns with a hundred or more dirty leaders.
3. `sendAppend` calls `WithProgress` for each empty append that it drops, which was 1.6% of the loop. A leader could remember that no follower is being probed.
4. Outside Raft, the loop's largest costs are in `txn`: searching the index of locks (5%), making a lock and its holder (4%), and reading a key's last version from Pebble (3 to 5%).
5. A frame is allocated anew when it is sealed and when it is decoded, which is a tenth of all bytes allocated.

**A trap.** Give the benchmarks a count and a timeout. On the old code, a run of both with `-benchtime 20000x` had not ended after eight minutes.
The one on many ranges takes seconds, so `BenchmarkCommit` must slow down as it goes. At `2000x` it takes under a second.
