# An old gap was read no faster than it grew

**Symptom.** Found by [an estimate](../long-replays.md) for Harborline's size. At a small scale, on a disk that takes 10 ms over each read, a gap of 2.56 s took 2.77 s to read.

**Cause.** Each old change lies in a block of its own, and a store read one block after another, however many its disk could have served at once.

**Fix.** A call for changes or a sum reads up to eight ranges at once, which share its allowance. The same gap takes 0.46 s. The budget for scans counts the time that those
spend on a core, so they get no more of it than before. Rows are still read in order, and so is a gap that lies in one range, whose changes are close together.

**Cost.** Scans may have 16 reads at a store's disk, where they had two. A call can read a large value in each of eight ranges, and drop those that do not fit its answer, so [a reader that meets such values names fewer](a-replay-read-large-values-many-times.md).
It has not been measured at Harborline's size, and cannot help a disk that serves only one read at a time.

**Tests.** `TestAGapThatLiesHoursBackIsReadFasterThanItGrows`, `TestAnAnswerFromManyRangesExceedsItsLimitByOneValueAtMost` and `TestLanesThatWorkAtOnceAreOwedForTheirCores`.
