# A merge deadlocked blind commits

**Found by** an outside tester. After a split and a merge of a range with waiting blind parts, the checkpoint never moved again.

**Cause.** A merge lowers the bound of a decided holder to that of its other half. Two decided sharers of a key then each took the other for the earlier one.

**Fix.** `lowestStamp` returns the commit timestamp once that is known.

**Test.** `TestAMergeDoesNotLowerTheStampOfADecidedPart`. The model deadlocks without its rule `DecidedSharerHasItsStamp`, and so does the simulation's `TestWithSharers` without the fix, at seed 9.

**A wrong guess.** The first simulation moved both halves to a new leader before the merge, and found nothing in 40 seeds. It takes a right half that keeps its leader, while the left one goes away and comes back.
