# An idle store kept a destroyed replica's keys

**Symptom.** While we traced another seed, a store was seen holding a key's versions long after its replica had
gone, and across restarts.

**Cause.** The replica's tombstone was committed, but the deletion of its keys waited for the store's next write. A
store that had just been drained has none, and if it stopped first the keys stayed for good. No reader could see
them, but nothing would ever collect them.

**Fix.** The deletion is committed at once. A power cut between the two groups could still leave the keys. So the group that gives keys up, in a removal, a split or a snapshot, now notes their span, and a start clears what is noted, unless a replica holds some of it.

**Cost.** One more small write for each removal.

**Test.** `TestARemovedReplicaLeavesNoKeysEvenIfItsStoreNeverWritesAgain` in `internal/store/replica`, and beside it `TestARemovedReplicaLeavesNoKeysWheneverThePowerIsCut` and `TestANoteOfVacantKeysDeletesNoneThatAReplicaHolds`.
`TestAPartOfASplitThatHasMovedOnLeavesNoKeysWheneverThePowerIsCut` and `TestASnapshotThatIsNarrowerThanItsReplicaLeavesNoKeysWheneverThePowerIsCut` show the other two ways of giving keys up.
