# No client can change a closed interval

**Problem.** A store took a client's word for a secondary's commit timestamp. A client that had its primary refused, and committed a secondary anyway,
[put a change below the watermark](bugs/secondary-committed-below-the-watermark.md). Refusing a commit at or below the range's resolved timestamp
cures that case. It does not cure the class, because a new leader does not know what its predecessor promised.

## Three ways past the simple fix

Each needs a broken client and a change of leader.

| The old leader promised beyond a lock because | The client then | Now |
|---|---|---|
| A push said that the primary lives on | commits the secondary, below that, on the new leader | A commit at or below the fence that the leader inherited waits for a push to bring the primary's own word |
| The lock was still in flight | commits its primary at a timestamp that it took meanwhile | A proposed lock holds the range from the moment it is proposed |
| The client's commit of the secondary had arrived, and was believed a round of Raft early | has committed its primary lower, and that entry is lost | A commit counts only once it is applied |

So one rule holds on every leader: a range is resolved past a lock's `min_commit_ts` only on the word of the lock's primary. A lock that was taken after its
primary's commit timestamp is no part of that commit, and the feed rolls it back.

A client can still tear its own transaction, by committing a secondary ahead of the feed and never its primary. Checking every secondary with its primary would
add a round trip between stores to every commit, to protect nobody but the liar. That holds only for the lock's own writer, so [all others' requests are checked](bugs/a-writer-tore-anothers-commit.md).
Whatever it does, it [cannot change what others have read](bugs/a-liar-changed-what-others-had-read.md).

## What it cost

The last two rows were there for speed. Together they put the checkpoint about a round of Raft later. At the reference load on 32 cores, in three alternating runs of 15 s:

| | Before (`1c37997`) | After (`a29eced`) |
|---|---|---|
| Lag p50, ms | 22.0, 21.8, 21.4 | 30.7, 27.9, 25.0 |
| Lag p99, ms | 78, 53, 43 | 73, 61, 52 |
| Commit p99, ms | 50, 41, 37 | 49, 41, 37 |
| Store µs for each commit | 728, 691, 686 | 743, 711, 691 |

We looked for a way to keep the early raise, and found none. The promise has to survive the leader, so it has to reach a quorum, which takes the round that it was meant to save.
One gain is still to be had without trust: give a lock a `min_commit_ts` some milliseconds ahead, and hold its acknowledgement until the oracle is known to have passed that. It is not built.

## Timestamps from the future

Nearly every honest commit timestamp is above the store's latest fence, so an exact check would make each commit wait for a fence. A store believes up to 250 ms. Beyond that it waits for two
fences of its own, of which the second was asked for after the request came, and then refuses. So no clock decides the answer, and a leap of the oracle refuses nobody.

**Tests.** `txn/testdata/liars.txt`, `replica/liar_test.go`, the simulation's liar, and `verify`'s `out-of-turn` and `future` writers.
