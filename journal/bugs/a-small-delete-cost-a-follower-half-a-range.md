# A small delete cost a follower half a range

**Found by** a tester of [the fix for followers without room](a-spent-follower-is-never-told-of-deletes.md).

**Symptom.** A store had 15% of its reserve free, and a hundredth of a range was deleted. It gave up most of that range, and never got it back. With one other store down, those keys had no leader.

**Cause.** Control split the range for it, and the first part replaced its whole replica. The other parts then counted as new data, which must leave 60% of the reserve.
We had foreseen that they might have to wait, and wrongly thought that the store would be no worse off than before.

**Fix.** A store remembers the keys and the bytes that it has given up in that way, and may take as many back, down to 6% of its reserve. So may any first copy without which a range has no quorum.

The first fix forgot them at a restart, so the other parts then waited for room. From cluster version 5, the latest 32 are written in the group that installs the snapshot.

**Tests.** `TestAFollowerMayTakeBackAsMuchAsItHasGivenUpForTheFirstPartOfARange` and `TestAFollowerTakesBackWhatItHasGivenUpAfterARestartToo`.
