# `ready` vouched for a store whose directory had been deleted

**Found by** a tester of the operator's tools.

**Symptom.** The directory of a running store was deleted, or another disk was mounted over it. The runbook's check still passed, so a second store's disk was replaced. The first one's next restart then lost the range.

**Cause.** A quiet store needs no new file, and its writes to the open ones go on succeeding.

**Fix.** Before it answers the roll call behind `ready`, a store looks whether its two lock files are still at their paths. If not, it logs an error and gives no answer. It does not end, since what it has open may be the last copy.

**Cost.** Three calls of `stat` for each roll call. The store still counts towards the quorum of a commit, like any disk that is about to be lost.

**Tests.** `TestTheRangesAreNotReadyWhileAStoreRunsWithoutItsDirectory`.
