# Two restores of control could tear a logged transaction

**Symptom.** None was seen in a cluster. It was found on paper, and the model showed it in 39 steps once it could put control's newer disks back.

**Cause.** After a restore each anchor went by its own unsure verdict: it was *willing* with a stamp and *unwilling* without. A part rolled back once all were unwilling.
That was safe only because a successor's verdict could never be better than its predecessor's. With older disks and then newer ones, it can. A deposed leader said "unwilling" to the other part, which rolled back,
while its successor had the stamp, had heard that the other part was willing, and committed.

The stores' checks of timelines make that hard to reach, but a store can have its verdict before it has heard of the timeline. Without the log, no restore of control tears anything, so we did not want to rest on that.

**Fix.** Only the first anchor goes by its verdict, once all others have confirmed that they lead and are still locked. They end as it has. It tells nobody of its choice, either way, until that is replicated.
So the outcome is one entry of one Raft log, and verdicts may change in any way. That is also less code: no part changes its stance any more.

**Rejected.** To replicate "unwilling" takes a new state in the lock's format. To confirm the leader at every answer does not suffice by itself, since an answer can be overtaken on its way.

**Tests.** The model's world "two cold starts", with the rules `FirstAnchorDecides` and `RefusalIsToldAfterRaft`. `TestOnlyTheFirstAnchorGoesByAnUnsureVerdict` and `TestAnUnsureRefusalIsNotToldBeforeItIsReplicated`.
