# A full follower beside a leader with ample room filled up

**Found** while fixing the bugs of full disks.

**Symptom.** The follower used up its reserve and stopped. Its ranges went on with their other two stores.

**Cause.** A leader with ample room refuses values only if no quorum has room, so that one small disk does not stop the writers. The full follower still stored every entry.

**Fix.** [A follower stores only what it has room for](../followers-without-room.md).

**Tests.** `TestAFollowerThatIsOutgrownStaysUpAndCatchesUpOnceItsRangeHasShrunk` writes more than a store's disk holds.
With `TestASpentFollowerTakesNoMoreValuesUntilItHasRoom`, it replaces a test which wanted a follower to stop at the top of its reserve.
That would give up the third copy while two fifths of the reserve are unused, and while control may be moving replicas away.
