# A flood on one range held the checkpoint

**Symptom.** With four stores on one core, eight times a range's peak held the checkpoint for over 2 s in four runs of ten. A surge on all ranges reached 1.4 to 1.8 s, and once 2.7.

**Causes.** We had each store print which lock held it, and when that had been pushed. A profile showed no one thing that took the time. In such a flood a turn of the loop takes 50 to 300 ms, and a round of Raft 150 to 450.

- Starved clients earn the greatest leeway, a second. That counted from the confirmed fence, which was itself up to half a second old.
- A primary whose commit was in flight was not pushed at all, not even up to that commit's timestamp. And a store's push of its own primary counted only once the whole call was back, with its reads.
- Young locks waited in one queue, and only the first was asked whether it was far behind. If a request had had that one pushed, all the others waited for a whole second.
- A lock that a push left just short of far behind waited for a rotation. Those that were far behind had a ration for each tick, however long that took.
- Pushes began sooner if calls were slow in the mean, but quick calls to other stores hid the slow ones.
- A store that waited for a core still took its disk for slow, and widened its window to over 900 entries. The bound on what settles in 150 ms does not help if all settle at once.

**Fix.** Each of those is gone. Every lock over 60 ms old is in one heap, and is pushed as soon as it is far behind. A store whose queue or echoes are delayed also takes twice that, up to 400 ms, off the greatest leeway, and half as much off the lag at which it pushes.

The greatest age of the checkpoint, in runs that alternated on a busy machine:

| Load | Before, s | After, s |
|---|---|---|
| Eight times the peak of one range | 2.01, 2.16, 1.97 | 1.49, 1.47, 0.99 |
| Three times the peak of 48 ranges | 1.49, 1.56, 1.46 | 1.49, 1.21, 1.19 |

**Still open.** A turn that takes 300 ms still adds that several times over, and no bound holds on a core that is shared without bound.
The reader in those runs is in the flooding client's own process, among 120,000 goroutines. With two such clients on four cores it saw 2.7 s, where a reader in a process of its own saw 1.5.
The worst run that we have had, of 4.1 s, was probably of that kind, since its own timers stood still for 3 s. The stores cannot help that.
TiKV's Go client still collapses in a surge with pauses of the oracle. In one run it had not calmed 30 s later, and its own reader saw 3.7 s where another saw 1.5.

**Cost.** While a store is overloaded, a client that needs over 600 ms to bring a commit timestamp is sent for another, until up to 1.6 s after the overload. That is no rollback, but the client may give up.
Fewer may commit in a flood. On one range it was 500, 600 and 2,600 a second, against 1,100, 900 and 1,300. On 48 it was 2,300 to 2,900, against 3,000 to 4,100. Runs differ by as much among themselves.
After one slow call of pushes, a store pushes locks sooner for up to 4 s, though not before 500 ms. A slow disk on a starved store gets a narrower window.

**A crowd is no reason for haste.** At first the shorter leeway also followed the delay that stands for a crowd of open transactions. Slow clients that could not commit were that crowd, and so kept themselves out.
In simulated time, on a store that was otherwise idle, clients that needed 700 ms offered 6,400 transactions a second. Nothing committed in most seconds, where 5,800 a second did without the shorter leeway. At 900 ms that outlasted the surge by 4 s.
A crowd alone now takes nothing off. The table above is from before this change. One flood on one range has been run since, and held the checkpoint for 1.17 s.

**What did not help.** Without the shorter leeway, the first changes left the flood at 1.6 to 2.0 s. To answer a store's own pushes within its tick showed no gain that we could measure. Flushes and compactions were not the cause of the slow turns.

**Tests.** `behind_test.go` in `internal/store/push`, `leeway_test.go` in `internal/store/txn`, `in_flight_test.go` in `internal/store/replica`, `TestASlowClientHoldsAnOverloadedStoreLessAndCommitsOnceThatIsOver`, `TestACrowdInAQuickStoreKeepsNoSlowClientFromCommitting` and `TestAStoreThatWaitsForACoreDoesNotTakeItsDiskForSlow`.
