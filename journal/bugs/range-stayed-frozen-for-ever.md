# A range stayed frozen for ever

**Symptom.** One seed in 16,000 of the simulation (6,949, as it was then) never recovered: the checkpoint was held
by a range that was frozen for a merge, and its neighbour knew of no merge.

**Cause.** A leader with a slow disk split a range and began to merge the halves again, all on its followers'
syncs. It lost power, and with it the split. It got the left half back in a snapshot, was elected there, and found
no right half on its store. That is taken as proof that the right has thawed and moved away, since every store had
it when the merge began. So it ended the merge, and nobody was left to thaw the right.

**Fix.** Every store had it *on disk* but the leader. A merge now waits for the leader's own sync too.

**Test.** `TestAMergeBeginsOnlyOnceItsLeaderHasTheRightRangeOnDisk` in `internal/store/replica`.
