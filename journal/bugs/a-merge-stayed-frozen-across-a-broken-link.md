# A merge stayed frozen across a broken link

**Found by** a tester of the core.

**Symptom.** Break the link between two of three stores, and restart the third amid merges. Every range then has a quorum, but one stays frozen, and holds the checkpoint until the link is mended.

**Cause.** The two ranges' leaders were on the two ends of that link. The left called the merge off. The right's leader looked for that only in its own store's replica of the left, which got no entries.

**Fix.** A follower of the right range tells its leader that the merge is off, once it has known that for 100 ms and seen no thaw. The two quorums share a store, so some follower can.
The note names the right range's epoch in that merge, so a late one cannot thaw it for another.

**Cost.** One more kind of message between stores. The left range still cannot split or move until its leader's store has heard of the thaw.

**Tests.** `TestAFrozenRangeThawsThoughItsLeaderIsCutOffFromTheLeftOnes` and `TestALateNoteThawsNoOtherEpoch` in `internal/store/replica`.
