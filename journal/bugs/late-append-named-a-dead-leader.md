# A late append made two followers follow a dead leader for ever

**Symptom.** A range with two healthy replicas never held an election. Seed 853, once a change elsewhere had shifted its timing.

**Cause.** A leader had stopped hearing its peers, and its frames said so. Such frames do not count as life, so both followers gave up
on its store. A last append then arrived, and Raft took its sender for the leader again. The store died. Followers forget a leader
at the moment when its store comes under suspicion, and that moment had passed. We had fixed
[the same thing for snapshots](late-snapshot-named-a-dead-leader.md), and overlooked that a frame can be read without reviving its sender.

**Fix.** After any message or snapshot from a suspected store, the replica forgets that leader again.

**Test.** `TestALateAppendDoesNotMakeAReplicaFollowALeaderThatItHasGivenUpOn`.
