# An empty replica's wait for a dead store was not named

**Found by** a tester of replication.

**Symptom.** A store returned after it had missed a split, and a second store died before the first had the new range. That range stopped, and `status` named no wait, although `rangefeed store lost` was the way out.

**Cause.** `countWaiting` passed over replicas without data. Such a replica refuses its snapshot until it has heard from its witnesses, so it stayed empty.

**Fix.** An empty replica counts while it is unproven and a voter among the latest members that it knows.

**Cost.** None.

**Tests.** `TestAStoreSaysWhomItsEmptyReplicaWaitsFor`.
