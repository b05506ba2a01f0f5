# Rollbacks of nothing held the checkpoint

**Symptom.** One client sent large rollbacks that freed no lock. An honest commit of 10 MB beside it held the checkpoint for 8 s.

**Cause.** To [pace them](needless-rollbacks-were-not-paced.md), such rollbacks had been moved up to the queue of bulk endings, and each step of the feed's own ending of locks waited behind all of that queue.
The pace was in bytes, so it let 300,000 short keys through in a tick.

**Fix.** The feed's large steps have a class of their own, ahead of clients' bulk endings. Large rollbacks that free few locks have the last class, and a quarter of the pace, in which each key counts for 512 bytes more.
Putting the feed first was not enough by itself: on real processes it still gave 4.1 s.

**Cost.** A store writes about 75,000 keys a second of such rollbacks.

**Tests.** `TestRollbacksOfNothingDoNotComeBeforeTheFeedsOwnEndingOfLocks`, and on real processes `TestLargeRollbacksOfNothingDoNotHoldTheCheckpoint`.
