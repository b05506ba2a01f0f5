# A snapshot stayed on a node that was cut off

**Symptom.** In a snapshot, the Python client waited for ever on a capture node that could not reach the stores, while
another was well. So did the Go client, if the node had been cut off too lately to look behind when it was chosen.

**Cause.** Both leave a node that sends only heartbeats, and both made an exception for snapshots, since a healthy
snapshot has no checkpoints and so sends heartbeats too.

**Fix.** Rows count as progress, as checkpoints do, and the exception is gone.

**Tests.** `TestASnapshotLeavesANodeThatIsCutOffFromTheStores`, `TestPythonSnapshotsLeaveANodeThatIsCutOffFromTheStores`.
