# A store looked empty while its vote was needed

**Symptom.** Found by reading the change to [joint consensus](a-move-made-one-rack-indispensable.md). `store drain` could return, `store remove`
be accepted and a displaced store be retired for good while that store still held a demoted voter.

**Cause.** Control counted only a store's voters. An outgoing voter becomes a learner when the leader leaves joint consensus, but a follower that has not
heard so still needs its vote. With that store stopped, the loss of the leader's rack would have left the range without a quorum.

**Fix.** A store's replicas include its learners. It is empty once their removal is committed, which tells a quorum that joint consensus has ended.

**Test.** `TestAStoreIsNotEmptyWhileItHoldsADemotedVoter` in `internal/control`.
