# Snapshots skipped a split, and left a new range on one disk

**Symptom.** One lost disk took a whole range with it. One of 420,000 seeds (621931, at `8688cd3`).

**Cause.** A split was committed by the leader and one follower, which never heard that it was. Both followers later got
snapshots of the shrunken parent, and threw away the keys beyond its end. Until the new range had sent snapshots of its own, it
lived on the leader's disk alone. We had seen this on paper while designing snapshots, and wrongly judged it too unlikely to matter.

**Fix.** A snapshot names the range's last eight splits by index and term. A follower that has one of them in its log applies
it before it takes the snapshot. One that sleeps through more than eight, with the first in its log, would still skip it.

**Test.** `TestASnapshotDoesNotSkipASplitThatIsInTheLog`.
