# Keeping locks from holding the checkpoint

This is the first design. [pushing](pushing.md) replaced its durable raises and its pacing; the rest stands.

**Problem.** A range is resolved only to just below its lowest lock. A ten-minute transaction or a dead
client would stop every consumer.

**What we did.** A lock is stamped above the leader's latest fence, so the age of its transaction does not matter.
After 100 ms the store asks the primary, once per transaction. A live primary is raised above the asker's fence,
at most every 200 ms; that pause doubles each time the client's commit is turned back. A decided one has its
locks finished. Nothing that is alive is aborted.

**Three things we changed from the first design.**

1. *"Rolled back" is not a bound.* We first let that answer advance the range at once. Take a leader that is
   paused while holding a lock, and deposed. The transaction commits elsewhere, is overwritten, and is
   collected. The old leader wakes and asks; the primary has no record, so the answer is "rolled back". Its last
   confirmed fence may lie above the real commit, and it would publish a watermark past a change it never sent.
   Now the range advances only when its own rollback has gone through Raft, which a deposed leader cannot do.
   This costs an orphan one more Raft round. It was found by reasoning, not by a test.
2. *A time to live is measured on two clocks.* It is defined on the oracle's, which can jump by hours. The feed
   rolls a transaction back only if the store's own clock also says that it has been silent for its time to live,
   or 3 s. Waiting costs the feed nothing, since it raises the transaction meanwhile.
3. *Pushing fed overload.* With 20,000 commits/s offered to about six cores, ordinary transactions grew older
   than 100 ms. In a store's profile, asking and answering took about a fifth of its CPU, and every raise
   could turn a commit back for another try. The age at which a store asks now doubles, up to 3.2 s, while
   more than 256 a second of the transactions that it asks about go on to commit. Orphans do not count, so a mass
   death of clients is still handled at once. It took three tries. These are single runs, with 50,000 commits/s
   offered to 9 stores on 32 cores, which is more than they can take:

   | Rule | Committed a second | Live transactions rolled back | On 24 slow VMs |
   |---|---|---|---|
   | up to 3.2 s, with a threshold that by mistake fell as the age rose | 34,100 | 0 | each orphan held the checkpoint for 1.7 s |
   | up to 400 ms | 18,800 | 38,887 | not run |
   | **up to 3.2 s, with a constant threshold** | 39,400 | 0 | not run |

   The second was meant to cure the first, and made overload feed itself instead: a rack-loss run that was disturbed
   for a few seconds stayed at half its rate to its end.

**What we could not defend.** A client that takes its commit timestamp *before* its prewrites have finished breaks
the protocol. The primary refuses a timestamp at or below its own stamp or its range's resolved timestamp, which
catches nearly all such clients. If a secondary's store was one fence further on, the change at first arrived below a
watermark, and capture stopped. Now that store refuses the secondary's commit and rolls the lock back, so such a client tears only its own
transaction. `TestScripts/liars` in `internal/store/txn` shows that.

We have since tried it on real processes. Forty writers made 1,569 transactions over four ranges, and took each commit timestamp before their last prewrite, with random pauses, while the stores were paused in turn.
The stores refused 1,040 of the primaries' commits and 1,558 of the secondaries'. No node logged an error, the reader never had to connect again, and its feed had exactly the 1,094 rows that the stores had.
