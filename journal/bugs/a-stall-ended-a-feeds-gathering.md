# A stall ended a feed's gathering

**Symptom.** `TestAFeedThatWaitsForEachLeaseSendsAllThatIsReadyUnderIt` failed once, and was then changed to count only the checkpoints that had waited for control. That no longer showed whether the feed joins its batches at all.

**Cause.** A feed that has waited for its lease joins what is ready, for up to 10 ms. If a stall used that time up, the next batch needed no wait, so the rest of the backlog went out in single batches. No answer was wrong.

**Fix.** A gathering that runs out of time goes on with the next batch.

**Test.** The same test counts every checkpoint again, and its cursor now stalls once for 50 ms.
