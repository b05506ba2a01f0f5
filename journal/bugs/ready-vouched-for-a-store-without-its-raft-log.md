# `ready` vouched for a store without its Raft log

**Found by** a tester of the operator's tools.

**Symptom.** A clean-up deleted `*.log` under a running store. The runbook's check passed, another store's disk was replaced, and the first one's next restart lost the range.

**Cause.** The store [looked only for its lock files](ready-vouched-for-a-deleted-directory.md), and writes to a deleted file go on succeeding.

**Fix.** It also looks for each file that its Raft log counts on. A table that is deleted is like one that is damaged, and is found when it is read.

**Cost.** A few more calls of `stat` for each roll call.

**Tests.** `TestTheRangesAreNotReadyWhileAStoreRunsWithoutItsRaftLog`.
