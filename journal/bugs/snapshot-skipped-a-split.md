# Snapshots skipped a split, and left a new range on one disk

**Symptom.** One lost disk took a whole range with it. One of 420,000 seeds (621931, at `8688cd3`).

**Cause.** A split was committed by the leader and one follower, which never heard that it was. Both followers later got
snapshots of the shrunken parent, and threw away the keys beyond its end. Until the new range had sent snapshots of its own, it
lived on the leader's disk alone. We had seen this on paper while designing snapshots, and wrongly judged it too unlikely to matter.

**Fix.** A snapshot names splits by index and term, and a follower applies those that are in its log before it takes the snapshot.

At first it named the last eight, so a follower that slept through nine still skipped one. Now it names the last split of each term.
One leader wrote a whole term, so that vouches for all the term's earlier entries, however many. The list needs no limit: it has
fewer items than the range has children, and a merge, which needs every replica, empties it.

**Test.** `TestASnapshotDoesNotSkipASplitThatIsInTheLog`, with 20 missed splits in one term, and in 20.
