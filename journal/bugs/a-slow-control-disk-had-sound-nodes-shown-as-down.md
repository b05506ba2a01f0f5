# A slow control disk had sound nodes shown as down

**Found by** a tester of the fixes.

**Symptom.** While each sync of one control node took 250 ms, `status` now and then showed all three as down, and told the operator to check their `--advertise`.

**Cause.** In a roll call each node calls the others at their addresses for clients, for half a second. The slow node's calls ran out of time, and a call that failed was always blamed on the node that was called.

**Fix.** A node says in its answer whether its disk alone is slow, by the rule for [making way](an-oracle-with-a-slow-disk-kept-its-place.md). A failed call to or from such a node is blamed on it, with a word about its disk.
One of the two is still shown as down, so nothing passes for sound that did not before.

**Cost.** One more field in the answer. The old blame remains for the few seconds in which a disk comes to count as slow, and while two are slow.

**Tests.** `TestANodeWithASlowDiskIsBlamedForThePeersThatItDoesNotFind`.
