# A crowd of stalled feeds starved a replay from the stores

**Symptom.** On a new capture node, 1,000 connections asked for old changes and never read. A consumer beside them had not
finished after three minutes a replay that took five seconds alone.

**Cause.** No stalled feed held anything for long. But the queue for the stores was first come, first served, so each of
the consumer's slices waited for a whole round of the crowd. Each of those began by scanning the whole gap and narrowing
down, which read some 18 MB.

**Fix.** A first slice is small and covers 50 ms. The queue serves in rotation the longest waiting, the one that has read
most, and the newest cursor. Serving its oldest and newest *requests* in turn was tried first and failed the same way,
since the crowd's second requests buried the consumer's. Beside the crowd, a replay that takes 3 s alone now takes 23.

**Test.** `TestCrowdHoldsBackNeitherAnOlderReaderNorANewerOne`.
