# A store that the oracle did not hear stopped the checkpoint

**Found by** a tester of locks and the resolved timestamp.

**Symptom.** A store could not reach the oracle's node, and became a leader. Locks then held the checkpoint, and snapshots did not end, until the link was mended.

**Cause.** Stores and capture nodes asked only the oracle's node where keys are, and it never learnt of that leader.

**Fix.** Each such question goes first to any control node that the asker attends, so one who asks again gets another's answer. `status` names the node that does not hear a store.

**Cost.** A look-up can wait 50 ms for a control node that has just fallen silent. The horizon still stands until the link is mended, which only keeps more history.

**Tests.** `TestAStoreThatTheOracleDoesNotHearIsNamedAndItsRangesAreFound`.
