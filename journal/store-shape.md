# Taking the store's Host apart

**Problem.** `replica.Host` had 79 fields and 241 methods, and any method could call any other. Raft was drained from 27 places
outside `host.go`, so nearly any handler could apply entries midway. Applying an entry released latches, updated the lock quota and
answered the client from inside Raft's Ready. Two people could not change the store at once, and the next changes all needed to:
stepping Raft groups side by side, moving apply off the loop, and parking requests that read the disk.

## What was done

| Step | Seeds whose history changed, of 380 |
|---|---|
| 1. `rejoin`, `peers`, `logstore`, `lockquota` and `clock` became packages, and `raftlog` became `wal` | 0 |
| 2. Applying lists its results, and the driver delivers them after each Ready | 156 |
| 3. Raft is drained only at named points | 375, with step 2 |
| 4. The rest of `Host` became 23 parts, each of which holds only parts below it | 0, against step 3 |
| 5. Rejoining got its own messages, in place of borrowed fields of Raft's | Not compared, since frames changed |

`Host` now has 38 methods, all public, and no state but its parts. Two of them, `Flush` and `Tick`, give the order of the work.
The largest type in the store is `engine.Pebble`, which then had 59.

**The digest made the moves safe.** Each seed's digest covers every frame that was sent and when, the number of events, and the
count of each rare path. To check a change that should only move code, run this before and after it, and compare the outputs:

```
go test ./internal/lab/sim -run 'TestSeeds|Churn$|Swapped' -v -digests -seeds 300 -churn-seeds 40 -swap-seeds 40 | grep ^digest | sort
```

Steps 2 and 3 had to come before step 4. Until then the calls formed cycles: apply called the scheduler, a split drained its new
ranges from inside apply, and a note addressed to the store itself went back in through `receive`.

## Choices

- **The scheduler is a type in `replica`, and not a package.** It reads a dozen fields of a replica and its leadership. A package
  would have needed all of them exported, or an interface on the path of every request. We did not try either.
- **`peers` has frames as well as liveness.** The plan had a package for liveness alone, but probes and echoes travel in the header of each frame.
- **Results go into one list, and are not return values.** A merge decides the right range's proposals, a snapshot drops a replica's own,
  and a removal does so outside any Ready. Return values would have passed through all of those. The list is used again, so it allocates nothing.
- **They are delivered after each Ready, and not at the end of the turn.** Pushes are answered between drains, and read which locks are in flight.
- **Two things that belong to a request stay in apply.** A lock's writer is recorded at once, since the next entry may begin a term that must forget it.
  And the counts of the quota and the pusher's queue follow each entry. Whoever moves apply off the loop must still deal with those counts,
  and with its calls to the journal, the feed and the recent changes.
- **`stepNow` remains,** and drains one replica in the middle of a handler. Forgetting a leader, adopting a term, learning a commit and offering a
  snapshot each make up a message for Raft and then read its effect. To defer those would have changed the rules of elections and rejoining, for no gain on the path of a write.
  Only parts above the driver can call it.

**A trap.** A split's new range now serves before its first Ready. If it lost its leadership before that Ready, Raft would report no
change of role, since it would be a follower without a leader both before and after. So the driver asks Raft for the leader whenever
the term has changed. We found that by reading, and no seed did.

## What it cost

Nothing that we could measure. `rangefeed bench --duration 30s` ran three times on each build in turn, on 32 idle cores of an AMD EPYC, with clean histories.

| | Lag p99, ms | Commit p99, ms | Stores' µs a commit |
|---|---|---|---|
| `ee6a5eae` | 138, 78, 71 | 77, 56, 51 | 760, 733, 707 |
| `b5512efa`, after step 4 | 73, 74, 74 | 55, 54, 53 | 744, 706, 715 |

`BenchmarkCommit` of `store/replica` runs three hosts in one process. In five alternating runs it took 182 to 197 µs before and 183 to 196 after,
with 758 allocations and 78,893 bytes in both.

## What the tests showed

- All default seeds passed after step 5, and so did 4,000 new ones, 1,500 with churn and 1,500 with swapped disks.
- The 49 planted bugs in `replica`, `peers`, `rejoin`, `support` and `wal` were all caught, with 100 seeds and the one test that had caught each before.
  That test missed `serves-early` and `writes-past-freeze`, which fell to the first seed and the thirteenth.
- `serves-early` still matched its line but no longer compiled. The quick test of the planted bugs checks only the text, so plant them after a move.
- None of the three seeds of `TestTheChainsThatNeedRareRules` still failed without its rule, even before any history had changed.
  Seeds that do now stand beside them. Any change of history can blunt them again.
