# A file that a node had no use for kept it from starting

**Found by** a tester of the fixes.

**Symptom.** A store with a broken inode among its retired data exited at every start, and said that its disk was full or failing. So did one whose directory had a link that led in a circle, or into `/proc`. Four links to the directory itself delayed the start by 25 s.

**Cause.** [The sync at a node's start](a-power-cut-after-a-restore-lost-the-cluster.md) walked every directory that it met, and any error ended the node. That came before the checks which set damaged data aside.

**Fix.** It walks only the node's data and `retired/`, and syncs the files beside them. It leaves out what it cannot open, so only a sync that fails ends the node.

**Cost.** None.

**Tests.** `TestOnlyAFailedSyncOfItsOwnFilesStopsANode`.
