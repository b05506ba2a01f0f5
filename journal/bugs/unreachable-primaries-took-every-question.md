# Locks whose primaries were down took every question

**Symptom.** A store with over a thousand locks whose primaries' range had no leader asked about no other lock until that range was back.
Readers of other keys, and those in key order, waited for locks that could have been passed, and orphans stayed. Found by reading.

**Cause.** A batch of questions is bounded, and the locks that held the feed furthest back went first. Without an answer a lock
never moves, so the same ones went first every time.

**Fix.** A lock that has just been asked about takes its turn as if it were only 200 ms behind.

**Test.** `TestLocksWhosePrimariesAreDownDoNotCrowdOutTheOthers`.
