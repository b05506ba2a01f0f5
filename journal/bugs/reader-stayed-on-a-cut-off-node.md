# A reader of some keys stayed on a node that was cut off

**Symptom.** Found by reading, then reproduced: while an unrelated range had no quorum, a reader of a prefix got
only heartbeats from a node cut off from the stores, though another node could have served it.

**Cause.** The client left a node only for one whose checkpoint was ahead, and compared checkpoints over all
keys. The unrelated range held every node's at the same timestamp.

**Fix.** Nodes report the checkpoint of the keys being read.

**Test.** `TestReaderOfSomeKeysLeavesACutOffNodeWhileOtherKeysAreStuck` in `internal/capture/serve`.
