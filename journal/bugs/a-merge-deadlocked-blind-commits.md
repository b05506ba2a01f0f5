# A merge deadlocked blind commits

**Found by** an outside tester. After a split and a merge of a range with waiting blind parts, the checkpoint never moved again.

**Cause.** A merge lowers the bound of a decided holder to that of its other half. Two decided sharers of a key then each took the other for the earlier one.

**Fix.** `lowestStamp` returns the commit timestamp once that is known.

**Test.** `TestAMergeDoesNotLowerTheStampOfADecidedPart`.
