# A misled reader passed a committed lock

**Symptom.** A read missed a key of an acknowledged commit, or returned a value that had not been committed.

**Cause.** TiKV's clients remember a transaction's fate by its start alone, and name it in their reads as resolved or committed. The store believed them. But any writer can take a lock with another's start and a primary
of its own, and so teach a reader the wrong fate.

**Fix.** What a reader says is only a reason to ask the lock's own primary. The read passes the lock once a push has shown that it cannot commit at or below the read's timestamp, and reads through it once a push has brought the commit.

**Cost.** Such a read takes a tick and a push longer, unless the store has the answer already.

**At the highest timestamp of all** a reader was at first still believed, since no bound is above that. But it need only see what had committed when it came. So the store takes a fence that was asked for after the read came,
and the read passes the lock once a push has brought a bound above that fence. It waits for two fences and the writer's leeway, about 100 ms, and not for the whole transaction. If the primary is locked in the same range, it does not wait.

**Tests.** `TestAReaderThatWasMisledAboutAFateReadsNothingWrong`, `TestAReaderOfTheLatestValueThatWasMisledAboutAFateReadsNothingWrong` and `TestAReaderOfTheLatestValuePassesALockOnlyOnANewerWordOfItsPrimary`.
