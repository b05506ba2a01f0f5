# A sudden rise in distance cost a writer a transaction

**Found by** a review of the tests. One had begun to retry its first commit from a distance.

**How it showed.** A client of `kv.Open` committed beside its stores, and their round trip then rose. Its next commit failed with `SelfRolledBack`, and wrote nothing.
At 300 ms that took a crowded machine, and came in one run of 42. At 700 ms it came every time.

**Cause.** A reply and a health check that were both half a second late made the store count as silent. The request was given up, and TiKV's client shunned the store until a check of its own had passed. By then the lock's three seconds were over.

**Fix.** Before it gives up on a near store, the client checks up to four others. If those are silent too, no other would answer sooner, so it waits on, for about two seconds.

**Cost.** A failover takes one more check of a sound store. A client that is cut off from all stores learns of that about two seconds later.
A store that was already over 100 ms away gets only its usual margin of twice the round trip, since asking the others would delay each distant failover.

**Test.** `TestOurWriterLosesNoTransactionWhenTheStoresBecomeDistant` now also jumps to 700 ms, and failed three times of three without the fix.
So a distant writer still has the bug. `TestOurDistantWriterLosesNoTransactionWhenItsRoundTripJumps` is marked for that, and showed it in two runs of three, with a jump from 120 to 700 ms.
