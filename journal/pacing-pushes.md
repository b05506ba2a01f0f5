# Pushing by how long locks usually live

**Problem.** A lock was pushed after a fixed 60 ms, and again and again after that. Once an ordinary commit took 200 ms, every transaction was pushed
from each store that held one of its locks. A primary may be on any store, so in a large cluster those pushes share no calls. They slowed commits, which made more of them.
With 100 stores and 37,500 ranges on a busy 32-core machine, 5,000 commits a second drew 14.2 pushes and 32.7 frames each, and p99 lag was 2,873 ms.

## Options

- **A larger constant.** It moves the cliff, and every old lock costs a calm cluster that much more lag. Not built.
- **Backing off when pushes are wasted.** We [had that once](pushing.md). It stops pushing just when a failure has left real orphans.
- **A relay,** through which every store sends its pushes, so that a call carries many. It would end the connections between all pairs of stores, at the cost of a hop
  and of a new role that can fail. Not built, because pushes no longer bind: on 144 stores there are 0.03 calls for each commit, against 6.6 frames.
- **An age that follows the median life of a lock, and a ration of calls.** Chosen.

## The design

A lock is pushed at 2.5 times the median life of the store's recently committed locks, between 60 ms and 1 s. It is pushed again after half of that, and a live
transaction is moved to a quarter of it behind the fence. The upper bound is what promise 12 leaves us. Above it every lock is old, so a second limit is needed: a store
makes 32 calls in one such age, and in each tick serves one in 25 of the stores that wait for a call. A call that waits gathers more pushes, so 100,000 old transactions
cost no more calls than 100.

| 100 stores on a busy machine, 5,000 commits/s | Before | After |
|---|---|---|
| Lag p99, ms | 2,873 | 474 |
| Pushes for each commit | 14.2 | about 0 |

Those runs also differ in [laggards](laggards.md) and [leader moves](slow-stores.md). The simulation isolates the age: in a cluster that is made ten times slower,
frames for each commit fall from 17 to 8.4 and there are no pushes once the age has followed. With a constant age there are 4.7 pushes for each commit, and the test fails.

## What we got wrong

- We first counted every lock that ended. A hot key's losers hold theirs for a second, and [set the age for the whole store](bugs/a-hot-key-kept-the-checkpoint-a-second-old.md).
- The ration at first also held back the locks that a new leader inherits, which are the ones that hold the checkpoint after a failure. They now go first.

## What is left

**Once commits take longer than a second, every lock is still pushed.** The calls are bounded, but the pushes in them are not, and a pushed transaction may have to
take a new commit timestamp. One run of five on 100 stores, on a contended host, fell into that state and stayed there: 17 pushes and 5.2 calls for each commit,
at half the offered rate. So did two of three at a load that the machine cannot carry. See [size](size.md).

We have not reproduced that on the present code, nor run 100 stores again. In the simulation, six stores were slowed until a commit took 1.9 s, which drew 2.9 pushes for each transaction. Once commits were back at 0.3 s the pushes
stopped within five seconds, and none had turned a commit back. But pushes cost no time there, so that shows only that the age does not stick.

A writer whose slow commits outnumber all others on a store can raise its age to the full second. In a test with no network delay it then held the checkpoint for 1.7 s of the 2 that we promise.

A store keeps a connection to every store that it has ever pushed to. With 400 stores that is about 4,000 goroutines each.

## In step with a large cluster's fences

**Problem.** A push raises a lock's `min_commit_ts` to just behind the fence, so it gains nothing until the next fence has come. In a large cluster fences are far apart, and the least age of a push rises with that.
The time between two pushes and the leeway behind the fence both followed that least age. So a lock that stayed old held the checkpoint about 265 ms back, in the simulation at the pace of 400 stores. One seed reached 385 ms, where its test allows 300.

**Change.** Both now follow the age that locks are seen to reach, and the next push comes soon after a fence. The checkpoint is then 100 to 160 ms back, and 700 seeds pass. The first push comes no sooner than before.
