# One writer used up the reserve, and it stayed so after the writer had gone

**Symptom.** One connection, or one writer that reconnected, took all 131,072 locks with an endless time to live. No other client could write until an operator had aborted hundreds of transactions.

**Cause.** Loans from the reserve were kept in the connection's account, which is dropped when it is idle or closed. And nothing ever took a lock back.

**Fix.** The store keeps the loans itself, for each writer: a certificate's name on one host, or else a connection. Since a writer can pass for many, the reserve's second half is only for locks that
expire within half a minute. While it is in use, a longer prewrite is refused, and a heartbeat is told that it gets no more. Lasting locks that other leaders have given the store never count against that half.

A secondary lives as long as its primary, of which its store knows nothing. So if the reserve is used up, those in its second half that have outlived their own time to live are evicted, by a push.
The primary is rolled back only if it has over a minute left.

That left a writer that had gone able to keep large transactions out for ever. So no store grants a time to live that ends over an hour ahead. No rule that applies only in a crowded store would do, since a primary
elsewhere can keep brief secondaries alive. The hour is as long as TiKV's Go client keeps any transaction alive. A limit of a few minutes would make the halves and the eviction needless, but would refuse
writers that ask for one long life in place of heartbeats, and let one that has gone stop all others for those minutes.

Whether locks last is judged lock by lock. It was by their holder at first, so a merge made brief secondaries count as lasting, and each merge let in another half of the reserve.

Which locks are in the second half goes by when each holder took its latest. It went by the first, so older transactions that grew later pushed there, and had evicted, one that had locked everything while there was room.
`TestAStoreThatMakesRoomSparesALockThatWasTakenWhileItHadRoom` shows that.

**What failed.** At first a full store rolled back the oldest transactions, and then all that were silent or old and had over half a minute left. Both broke a time to live that had been acknowledged while there was room.

**Cost.** A crowded store refuses small transactions with a long time to live. Every store refuses one of over an hour. A writer that has gone can keep large transactions out for that hour.

**Left.** Three things, each of which has since been narrowed: [a writer that passes for many](one-host-stopped-the-writers-of-all-others.md), [the hour for which large transactions are kept out](old-locks-kept-large-transactions-out.md),
and [the eviction](a-store-evicted-before-it-had-to.md), which breaks the time to live of a primary whose secondary asked for far less.

**Tests.** `quota_test.go` in `internal/store/replica`, and on real processes `TestOneConnectionCannotUseUpAFullStoresReserve`.
