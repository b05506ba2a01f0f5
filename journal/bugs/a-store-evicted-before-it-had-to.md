# A store evicted before it had to

**Symptom.** A transaction whose primary had an hour to live was rolled back, because [the reserve](one-writer-used-up-the-reserve.md) was used up and it had one secondary there that had outlived its own time to live.
That even hit a secondary that had been locked in an empty store, once other leaders had overfilled it.

**Cause.** The store evicted at the first refusal, however little that freed. And it worked out afterwards which locks were in the reserve, by an order in which lasting locks came first.

**Fix.** Each replica notes whether it took a lock before the second half of the reserve was in use. Such a lock is never evicted, and never counts against that half. The others that overstay do not count either, up to one transaction's limit.
The store evicts only if there are more, and has had to refuse a brief lock that not even [the last reserve](one-host-stopped-the-writers-of-all-others.md) had room for.

**Cost.** A store may hold 32,768 more locks, or 32 MiB.

**Left.** A writer that passes for many can go on until the store has to evict, and an honest secondary in the second half then goes with its own. So may one that the store has loaded, since the note is not saved.

Here two promises contradict each other: that a time to live is honoured, and that a full store takes small transactions. The honest transaction and the hostile ones send the same requests, and differ only in whether a commit will come within the hour.
To ask the primary first would not help, since it can be locked or extended later, on a store that has room. We tried both ways on the same history. With the eviction, `TestAStoreThatMustEvictHonoursThePrimaryOfABriefLockInItsReserve`
fails because its commit is refused. Without it, the same test fails because other writers are refused after the hostile one has gone. We kept the eviction: the abort is clean, and no stock client gives a secondary so much less time than its primary.

**Tests.** `TestAStoreThatOtherLeadersOverfillSparesALockThatWasTakenWhileItHadRoom`, `TestAStoreThatMakesRoomHonoursThePrimaryOfABriefLockInItsReserve` and
`TestAStoreThatMustEvictSparesALockThatWasTakenBeforeOtherLeadersOverfilledIt`. The one above is expected to fail.
