# One writer used up the reserve, and it stayed so after the writer had gone

**Symptom.** One connection, or one writer that reconnected, took all 131,072 locks with an endless time to live. No other client could write until an operator had aborted hundreds of transactions.

**Cause.** Loans from the reserve were kept in the connection's account, which is dropped when it is idle or closed. And nothing ever took a lock back.

**Fix.** The store keeps the loans itself, for each writer: a certificate's name on one host, or else a connection. Since a writer can pass for many, a store that has refused a prewrite also makes room, within two seconds.
It has the primaries of silent transactions rolled back after a minute. If the reserve is used up, it does that to the oldest, of any that have had locks for five seconds. That goes by a push, so it works for locks that the store
only follows, and for secondaries of a primary elsewhere. A cap on the time to live of the reserve's locks would have reached neither.

At first that took the oldest transaction whatever its time to live, so a busy store rolled back honest ones amid their heartbeats. It now spares all whose time to live ends within half a minute.
A store that has only secondaries leaves them alone within such a time, and afterwards asks the primary but does not count on the room.

**Cost.** A store that is full of locks may roll back a transaction that has over half a minute left to live. A prewrite's reply cannot grant less than was asked for. So to honour every time to live, and yet
outlast a writer that has gone, all stores would have to refuse every long one at all times, which would stop writers that do no harm.

**Left.** A writer that stays, passes for many and keeps its locks alive can still keep a store full, and for up to half a minute after it has gone.

**Tests.** `TestAWriterThatPassesForManyDoesNotKeepTheReserve`, `TestAWriterThatHasGoneDoesNotKeepAStoreFullButALiveOneIsSpared`, `TestAStoreThatMakesRoomHonoursAnOrdinaryTimeToLive`, and on real processes `TestOneConnectionCannotUseUpAFullStoresReserve`.
`TestAStoreThatMakesRoomHonoursALongTimeToLive` and `TestAWriterThatStaysAndPassesForManyDoesNotStopTheOthers` are expected failures.
