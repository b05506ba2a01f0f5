# A rolling snapshot of a demoted cluster never ended

**Found by** a tester of snapshots.

**Symptom.** It sent the rows of its first turn, and then only heartbeats.

**Cause.** It waited for changes beyond the end of the cluster's history.

**Fix.** The changes catch up only to just below that end, as they do for `until`.

**Test.** `TestRollingSnapshotOfADemotedClusterEnds`.
