# One writer used up the reserve, and it stayed so after the writer had gone

**Symptom.** One connection, or one writer that reconnected, took all 131,072 locks with an endless time to live. No other client could write until an operator had aborted hundreds of transactions.

**Cause.** Loans from the reserve were kept in the connection's account, which is dropped when it is idle or closed. And nothing ever took a lock back.

**Fix.** The store keeps the loans itself, for each writer: a certificate's name on one host, or else a connection. Since a writer can pass for many, a store that has refused a prewrite also makes room, within two seconds.
It has the primaries of silent transactions rolled back after a minute. If the reserve is used up, it does that to the oldest, of any that have had locks for five seconds. That goes by a push, so it works for locks that the store
only follows, and for secondaries of a primary elsewhere. A cap on the time to live of the reserve's locks would have reached neither.

**Cost.** A store that is full of locks may roll a transaction back within its time to live.

**Left.** A writer that stays, passes for many and renews all its locks every five seconds can still keep a store full.

**Tests.** `TestAWriterThatPassesForManyDoesNotKeepTheReserve`, `TestAWriterThatHasGoneDoesNotKeepAStoreFullButALiveOneIsSpared`, and on real processes `TestOneConnectionCannotUseUpAFullStoresReserve`.
