# A late snapshot made a replica follow a dead leader

**Symptom.** A removed learner stayed on its store for ever. No answer was wrong. One of 560,000 seeds (70958, at `ed39152`).

**Cause.** Snapshots have a connection of their own, and this one arrived after its sender had died and been suspected. It named
the sender as leader. Followers forget a leader when its store *becomes* suspected, which had already happened.

**Fix.** A replica that installs a snapshot from a suspected store forgets that leader at once.

**Test.** `TestALateSnapshotDoesNotMakeAReplicaFollowADeadLeader`.
