# The test of an overloaded subscriber depended on its seed

**Symptom.** It asked for a pace of 0.4. With other seeds, its four cases failed 23 times in 240, mostly with elections and catch-ups from disk.

**Cause.** There were two, both in the test. The checkpoint leaps when the last range has had its turn and then stands, so within one run
the pace swings between about 0.36 and 0.65, and the test looked only at the last round. And its slices lasted an hour, so each election undid all
of a range's catch-up so far. With elections kept off the range that was catching up, none of 48 seeds failed. A real store keeps the slices that it
has finished, so it loses at most one.

**Fix.** The pace is taken over all rounds and four seeds. The case with elections has slices in proportion to its buffer, and must keep 0.65.
The others must keep 0.45 or 0.5.

| Case | Must keep | 25 other sets of seeds | Short catch-ups first | No equal shares |
|---|---|---|---|---|
| Drops, from memory | 0.5 | 0.56 to 0.57 | 0.56 | **0.36** |
| Drops, from disk | 0.45 | 0.52 to 0.56 | 0.49 | **0.30** |
| Elections, from memory | 0.45 | 0.48 to 0.54 | 0.50 | 0.53 |
| Elections, from disk | 0.65 | 0.73 to 0.75 | **0.51** | 0.75 |

The last two columns each take out one half of [the fix that the test guards](../recent-changes.md), and it fails for both.

**Test.** `TestAnOverloadedSubscribersCheckpointKeepsMoving`.
