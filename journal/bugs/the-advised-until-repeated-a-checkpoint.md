# The advised `until` repeated a checkpoint

**Found by** a tester of the core.

**Symptom.** A rolling snapshot that was resumed with the `until` of a refusal sent a partial checkpoint there, more rows, and a whole checkpoint at the same timestamp.

**Cause.** A feed keeps its partial checkpoints below its `until`, but a resumed one admitted an `until` equal to those that it had announced.

**Fix.** It must lie above them, and the refusal names the next timestamp.

**Test.** `TestRollingSnapshotRefusesAnUntilBelowTheChangesThatItHasAnnounced`.
