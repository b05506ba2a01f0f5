# One writer used up the reserve, and it stayed so after the writer had gone

**Symptom.** One connection, or one writer that reconnected, took all 131,072 locks with an endless time to live. No other client could write until an operator had aborted hundreds of transactions.

**Cause.** Loans from the reserve were kept in the connection's account, which is dropped when it is idle or closed. And nothing ever took a lock back.

**Fix.** The store keeps the loans itself, for each writer: a certificate's name on one host, or else a connection. Since a writer can pass for many, the reserve's second half is only for locks that
expire within half a minute. While it is in use, a longer prewrite is refused, and a heartbeat is told that it gets no more. Lasting locks that other leaders have given the store never count against that half.

A secondary lives as long as its primary, of which its store knows nothing. So if the reserve is used up, those in its second half that have outlived their own time to live are evicted, by a push.
The primary is rolled back only if it has over a minute left.

**What failed.** At first a full store rolled back the oldest transactions, and then all that were silent or old and had over half a minute left. Both broke a time to live that had been acknowledged while there was room.
To refuse every long one at all times would stop writers that do no harm.

**Cost.** A crowded store refuses small transactions with a long time to live. A writer that has gone and left endless locks keeps large transactions out until an operator aborts them, as it did at first.

**Left.** The eviction still breaks the time to live of a primary whose secondary asked for far less. Without it, a writer that had gone could keep the reserve for ever.

A writer that stays and keeps brief locks alive can still keep a store full. If it has any number of names, no fix is possible: each of its transactions looks like a new honest one, which the store
must take and may not roll back, and memory is finite. One that works through the leaders of several of the store's ranges needs only one name. Counting the reserve by the store's own loans would stop that, but
loans are forgotten at each split, move and restart, so nothing would bound the locks.

**Tests.** `quota_test.go` in `internal/store/replica`, and on real processes `TestOneConnectionCannotUseUpAFullStoresReserve`.
`TestAStoreThatMakesRoomHonoursThePrimaryOfABriefLockInItsReserve` and `TestAWriterThatStaysAndPassesForManyDoesNotStopTheOthers` are expected failures.
