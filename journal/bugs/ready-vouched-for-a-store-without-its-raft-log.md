# `ready` vouched for a store without its Raft log

**Found by** a tester of the operator's tools, and by a tester of the core, who also deleted tables and the manifest.

**Symptom.** A clean-up deleted `*.log` under a running store. The runbook's check passed, another store's disk was replaced, and the first one's next restart lost the range.

**Cause.** The store [looked only for its lock files](ready-vouched-for-a-deleted-directory.md), and writes to a deleted file go on succeeding.

**Fix.** It also looks for each file that its Raft log counts on. In a roll call it holds a listing of its directory to its tables, its files of values, its manifest and that one's marker.

**Cost.** A few more calls of `stat`, and three listings of one directory, for each roll call.

**Tests.** `TestTheRangesAreNotReadyWhileAStoreRunsWithoutItsRaftLog`, `TestAFileThatIsDeletedUnderARunningEngineIsMissed` and `TestNoFileIsMissedAmidCompactions`.
