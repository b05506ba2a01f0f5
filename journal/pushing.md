# Passing a live transaction without writing anything

*The floor is as described here. The leeway and the asking have since been rebuilt: see [the end](#the-third-design). An ask is now called a push, and [its timing](pacing-pushes.md) is no longer fixed.*

**Problem.** In [the first design](locks.md) a push was an entry in the primary's Raft log. It cost a round, so it was allowed every
200 ms, and lag sat at 250 ms for as long as any old lock existed. Worse, a store that saw many of its pushes wasted doubled the age
at which it asked, up to 3.2 s. A lost rack or a slow store makes thousands of ordinary transactions old for a moment, so the stores
stopped asking just when it mattered. And each primary that was not in the cache of routes cost a call to control, one after the other.

Single runs below are on a 32-core machine with other work at a lower priority. [past-runs.md](past-runs.md#through-failures)
has the alternating runs.

## Options

| | Cost of a push | Lag p99 with old locks, one run of 15 s | |
|---|---|---|---|
| A durable raise to the fence, every 200 ms | A round of Raft | 277 ms | On main until `c57027c` |
| The same, ten times as often | Ten rounds | | Not built: 150 orphans would be 7,500 entries a second, and a commit would have 20 ms to arrive |
| Let capture decide: it sees every primary's commit | Nothing at the stores | | Not built: a shard does not see every primary, and a key that is only locked is in no feed |
| **A floor in the leader's memory, trailing the fence** | A lookup | **119 ms** | Chosen |

A raise *to* the fence turns back whatever commit is in flight, which is why it needed pauses. A floor that *trails* the fence by 30 ms
can be raised all the time, and turns back only commits that are later than that. It is the idea of CockroachDB's closed timestamps,
without their lease.

## Why a floor needs no log

The leader tells a store "this transaction commits at or above M". Every later leader must honour that.

1. M is at most a *confirmed* fence less 30 ms. A quorum has echoed that fence, and so has heard of it.
2. Every frame carries the highest fence that its sender knows, and a store that starts takes a fresh one before it speaks.
   So one of the votes that elect a successor brings it that fence.
3. A new leader, and a range that absorbs another, lifts all its primaries to that fence less 30 ms.

We also weighed having the new leader wait for a fence that it had asked for after its election. That is easier to prove, but every
transfer would park commits for two fences, up to 150 ms on a quiet store.

An absent primary is answered the same way, from the confirmed fence, so no question waits for a round of probes any more.

**The rule had a hole,** which the simulation soon found: a leader also *vouched* for what step 3 gave it, though that
fence was not confirmed. [It is fixed](bugs/late-leader-vouched-for-an-inherited-floor.md). Seven planted bugs each undo one part of the rule.

## Leeway

A transaction that is turned back gets four times the leeway, so a client with a 300 ms round trip commits at its third try. A store doubles
everybody's while more than one commit in 64 is turned back. Our first rule halved it after any quiet window, and a steady crowd of late
clients then had 60% of its commits turned back. Now it is halved only if half would have been enough.

The Python and Java clients do not try again. They are left alone for a second, and then get 200 ms more than the others. With 30 ms alone, every
long transaction of a distant one would have been aborted.

## Asking

A store asks about locks older than 50 ms, all together every 20 ms, the oldest first. It has one call under way to each store and at most
500 a second in all, however large the cluster. Unknown primaries are located in one call, beside the asking and not before it. A call that
takes 100 ms makes the store look for a successor; before, it waited out 500 ms, and often asked the dead leader again.

**A wrong guess: that cheap questions need no brake.** A question about a primary that is *not* locked reads the disk, and costs about 20 µs
of the loop. With six stores near their limit after a rack's loss, asking and answering took about 18% of their loops. In alternating runs at 40,000
commits/s, which is more than nine stores carry, the quietest pair committed 34,000 a second with the old pushing and 29,700 with the new. Two
brakes followed. Questions queue with new transactions at the store that answers. And the asker halves its batches, down to 32, while those
that it asks about keep ending by themselves. Unlike the old brake this one never makes an orphan wait, since the oldest go first.

With both, three alternating runs of 10 s on a quieter host carried 39,900 a second, and the old code 38,700 to 39,900.

**What it costs.** With 150 orphans alive the stores took 16.0 cores, against 15.9 (medians of three alternating runs; one earlier pair gave 14.0 and 12.9).

## The third design

**Problem.** A push was an ordinary request. It waited behind its key's latch, so 64 loops of heartbeats on one lock froze the feed for as long as they ran.
Readers pushed by a write, up to their own timestamp, and so overtook every commit of a hot key. Each refusal quadrupled the leeway, up to 31 s. And every
watermark walked every transaction that held a lock.

- **A push is answered at once, outside the queue.** It needs no latch: while a commit is in flight it raises the floor no further than that commit. What must be read
  from the engine is read off the loop, and the rollback of an abandoned primary is a separate request that the next push finds done.
- **Readers push as the feed does.** One that is within the writer's leeway waits in the store until that has passed or the lock has gone. That removed the only write that a reader could cause on a live lock.
- **Leeway is twice what the client was seen to need,** at most a second, and lapses after twice its length. The store-wide doubling is gone.
  Our first lapse was three times its length, and the simulation's new check of the return to calm failed on it.
- **Each table keeps its transactions in a heap, and the pusher visits old ones in rotation,** 8√n of n in a tick. The limit of 500 calls a second and the halving of batches are gone.
  The pusher has no I/O, so the simulation runs it.

We weighed having the primary's store remember who is waiting and send each decision, so that cost would follow what changes. It needs registration again after every change
of leader. Polling keeps 100,000 live transactions within the promise, so it was not built. It is the way on if their lag of about 0.6 s matters.

**A mistake that the simulation caught before it landed.** To spare a read for each push of an absent primary, a push says since when the key need be looked at. We first sent
the holder's own `min_commit_ts`, which can be above the commit timestamp of a client that took that too early. It now sends only what an earlier answer said.

**Left.** A key's record is found by walking the rollback records since the transaction began. The loop gives up after 65,536, but a push, off the loop, walks them all. That [froze the checkpoint](bugs/pushes-walked-a-flood-of-rollbacks.md), and has since been fixed.
