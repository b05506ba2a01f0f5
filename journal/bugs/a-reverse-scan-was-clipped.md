# A reverse scan left out keys

**Found by** an outside tester. A tester of reads found that it needs no merge if the scan has no upper bound. It reproduced on `f9a35a2`.

**Symptom.** `IterReverse` succeeded without a run of keys when a merge landed during it. With no upper bound it gave only the first range.

**Cause.** The client can look up the wrong range, and the store answered a scan that began outside its range with the part inside.

**Fix.** A scan must begin in its range, or it is told that the range has changed, and the client looks again. One with no upper bound gets an error outside the last range, since the client would ask the first for ever.

**Cost.** A reverse scan needs an upper bound once there are two ranges.

**Tests.** `TestAScanThatDoesNotBeginInItsRangeIsRefusedAndNotClipped` and `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`.
