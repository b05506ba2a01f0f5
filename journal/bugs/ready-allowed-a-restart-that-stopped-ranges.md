# `ready` and `/healthz` allowed a restart that stopped ranges

**Found by** testers of replication and of the operator's tools.

**Symptom.** A restart by the runbook stopped ranges while another store was far behind, was cut off from its peers, or had yet to get a range that had split while it was away.

**Cause.** `ready` counted every voter whose store reported to control. The runbook also accepted a store's `/healthz`, which knows nothing of what that store has missed.

**Fix.** In a roll call, each leader waits up to 500 ms until all voters hold what was committed at the call. That ends under any steady load. Stores also name the peers that they do not hear or wait for, and say whether they are damaged. Any of those makes `ready` false.
The runbook has one check before each step, which is `ready` with `3 up`. `/healthz` is unchanged, since clients and load balancers use it to find a node that serves.

**Cost.** `ready` is false while a replica is over half a second behind, as it may be in an overload.

**Tests.** `TestStatusAllowsNoStepWhileOneMoreFailureWouldStopTheCluster`, `TestADamagedStoreKeepsTheRangesFromBeingReady` and `TestTheRunbooksProceduresLoseNothingAndStopNoRange`.
