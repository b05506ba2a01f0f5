# An old disk ended a merge, and left the right range frozen

**Symptom.** A range moved onto its neighbour's stores, and was frozen for a merge. The power failed, and one store came back with a disk from just before the move. It caught up on the left range
and came to lead it before the right one's snapshot had arrived. The right range then stayed frozen, and held the checkpoint for ever. It was found by reading.

**Cause.** A merge begins only once every store has the right range. So a leader that lacked it took it to have been thawed and moved away, and ended the merge. Only the merge's record can have it thawed.

**Fix.** A replica that has moved on leaves a tombstone or a successor. A leader that finds neither has an old disk, and its store retires, as it does when it lacks the freeze at a merge's commit.

**Cost.** None.

**Test.** `TestAnOldDiskThatLacksTheRightRangeOfAMergeDoesNotLeaveItFrozen`.
