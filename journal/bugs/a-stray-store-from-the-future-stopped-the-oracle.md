# A stray store from the future stopped the oracle

**Found by** a tester of the operator's tools.

**Symptom.** A cluster's clock was confirmed a month ahead by mistake, so it was restored. One store was later started from its directory from before the restore. The oracle then handed out no timestamp, and would not have for a month.

**Cause.** Control [waits for any timestamp that a node has heard](a-timestamp-from-old-disks-condemned-the-latest.md), and records that for good. It did so before it looked at the node's timeline.

**Fix.** A node of a timeline that control's history does not continue is refused first. Only timestamps that were heard in this history are waited for.

**Cost.** Old disks of control with slow clocks are no longer held back by the stores that they turn away. Those stores serve none of their clients.

**Tests.** `TestAStoreOfAnotherHistoryDoesNotMakeTheOracleWaitForItsTimestamps`.
