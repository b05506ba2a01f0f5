# A new leader expired a commit that waited its turn

**Found by** a tester of the writers, from reading. It has been shown in the replicas' test rig, and not on real processes.

**Symptom.** A large transaction that had waited for its turn for longer than its time to live was rolled back, cleanly, once its primary's range had another leader.

**Cause.** The waiting commit stands for a heartbeat, but the longer time to live was only in the leader's memory.

**Fix.** It is replicated, as a heartbeat's is.

**Cost.** One small entry every half second, for a commit that waits near the end of its time to live.

**Tests.** `TestANewLeaderKnowsThatALargeTransactionHasBeenWaitingForItsTurn`.
