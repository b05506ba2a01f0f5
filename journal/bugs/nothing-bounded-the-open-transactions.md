# Nothing bounded the open transactions

**Symptom.** A surge on the whole cluster, on one range or across a change of oracle held the checkpoint for 3 to 9 s. In the simulation, a surge of 20 s committed under two thirds of the peak.

**Causes.** There were four, and each fed the others.

- The refused came again within 1.5 s, or at once if a store had refused them by itself. That filled the clients' cores and much of the stores'.
- A client so starved takes locks and is slow to end them. Its prewrites wait in no queue, so nothing was shed, and a store came to push 5,000 transactions again and again.
- A store that waited for a core took its disk for slow, and widened its window of entries up to sixteen times. Endings had no window.
- A lock was first pushed a second after it was applied, by ticks that understate the time on a starved store, and however long a push then took.

**Fix.**

- A refusal that ends its transaction is held for up to 5 s in a crowd, if its request allows four times that. A crowd is now 512 held refusals, where it was 4,096. Beyond 1,000 a second, a store's own refusals of prewrites are held too.
- Once a store has 4,096 open transactions, each writer may open only 64 more at a time. There is no bound on all writers together but the quota of locks, so none can use up another's share.
  The part of their prewrites that the median writer is so refused counts as a delay for the oracle. Each [weighs as much as it opens](a-crowd-of-one-client-stopped-others.md).
- No more entries are in flight than settled in the last 150 ms, and endings wait at twice that.
- A lock is pushed once it trails the fence by 750 ms, or by as little as 500 while calls of pushes are slow.

The greatest age of the checkpoint in `internal/lab/surge`, on a busy machine. The later figures include builds that were being tuned.

| Load | Before, s | After, s |
|---|---|---|
| 15,000 a second on three stores that share a core | 2.9 to 8.8 | 1.3 to **2.2** |
| 30,000 a second on one range | 3.2, 3.5 | 1.5, 1.6 |
| 12,000 a second, and the oracle paused every 10 s | 7.2, 7.7 | **2.2 to 2.6** |
| Locks that nobody ends, on 16 connections to each store | 1.5, 2.6 | 0.7 |
| 24 stores on two cores | 5.0, 10.1 | **2.8, 4.5** |

**Still open.** Where many processes share a core, each of the ten or so steps of a push waits 100 ms or more for it. The case of 24 stores is marked as a known bug.
And once, after a surge from TiKV's Go client with deadlines and pauses of the oracle, a reader in that client's own process got no checkpoint for 11 s while nothing committed, and in a later run for 15 s.
That process was probably starved: its own timers stood still for seconds, and no capture node logged a late checkpoint. In three more runs it saw 2.3, 3.6 and 4.7 s, while a reader in a process of its own saw 1.5, 1.4 and 1.7 s.

**Cost.** A client can no longer keep 100,000 transactions open at the default limits, so `bench`'s `old-live` is mostly refused. A store whose rounds of Raft take over 150 ms for any reason has as few as 32 entries in flight.
We have not measured that on slow disks, nor any of this on separate machines. A transaction that one store refuses late keeps its locks on the others meanwhile.

**What failed.** A bound of 2,048 kept too few transactions open for slow clients to commit at their rate, though that run also had [turns for every stream](cheap-requests-held-the-checkpoint.md).
A greatest age of 600 ms for all pushes made a cluster whose locks live for 400 ms push three times as much as its test allows.

**Tests.** `TestALongOverloadEndsWithItsCause`, `crowd_test.go` in `internal/store/replica`, `TestNoMoreEntriesAreInFlightThanSettleInAShortTime`, `TestACrowdThatIsShedWaitsLongerOnlyIfItsRequestsAllowThat`,
`TestAFloodOfPrewritesThatMustBeginAgainIsToldSoLate`, `TestALockThatIsFarBehindIsPushedHoweverLongLocksUsuallyLive` and `TestSlowCallsMakePushesBeginSooner`.
