# A store that had missed a split blocked a recovery

**Found by** a tester of recoveries.

**Symptom.** `recover ranges` said "try again" for ever, and showed no plan.

**Cause.** The plan waited for a replica to catch up, the replica waited for a lost store, and that store was written off only once there was a plan.

**Fix.** A plan may have such an obstacle until the lost stores are written off. It is shown only if the obstacle outlasts twenty surveys, since a healthy split looks the same for a moment. No loss is declared and no order is given while it lasts.

**Test.** `TestAStoreThatMissedASplitDoesNotBlockARecovery`.
