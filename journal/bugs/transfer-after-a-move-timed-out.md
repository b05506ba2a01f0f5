# A transfer right after a change of members timed out

**Symptom.** While the balancer was at work, one lock now and then held the checkpoint for 500 ms, which is how long a range parks its requests
for a transfer. That this was the cause is inferred: the test below shows the timeout, but we did not trace it in those runs.

**Cause.** Raft refuses to campaign while a committed change of members is still to be applied. The news of the commit and the order to take over
came in one turn, and entries are applied at a turn's end.

**Fix.** The successor applies what it knows to be committed before it takes the order.

**Test.** `TestATransferRightAfterAChangeOfMembersDoesNotTimeOut`.
