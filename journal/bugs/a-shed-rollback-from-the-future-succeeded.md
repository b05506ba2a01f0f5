# The rollback of a shed transaction succeeded with a timestamp from the future

**Symptom.** A store must refuse any timestamp that is over 250 ms ahead of the oracle. A rollback succeeded however far ahead it was, if its timestamp lay in the zone of those that are [shed](../shedding.md).
It wrote nothing, so no data was harmed, and the guarantees had made an exception for it.

**Cause.** Such rollbacks are answered before they reach the store's loop, so that an overload costs that nothing. Only the loop judged timestamps.

**Fix.** The short way is taken only for a timestamp that the store's latest fence allows. Any other goes to the loop, and is judged like every rollback that frees no lock. The exception is gone from the guarantees.
A shed prewrite still takes the short way, since it is refused in any case.

**Cost.** If a store has not heard from the oracle since a quarter of a second before a shed transaction began, that one's rollback waits in the loop's last queue, and may write a record.

**Test.** `TestAShedRollbackIsRefusedOnlyIfItIsFromTheFuture`.
