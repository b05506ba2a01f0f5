# A request to rejoin ended the cluster

**Found by** testers of restores and of wrong flags.

**Symptom.** Control stopped for good, and said that a majority of its disks were lost, while two of three were sound. It took a request to rejoin that arrived late, a replaced machine that woke, one wrong `--peer-advertise`, or a backup that was started beside the original.

**Cause.** `readmit` removed the member at whatever peer address the request named. With the third node away, the victim voted for its own removal, and the rest had no quorum.

**Fix.** A node draws a token for each request, and shows it in its hello only while it waits for the answer. Whoever is asked dials the peer address on a new connection, and looks for the token. That goes for every kind of leave to start etcd.
Before a removal, the third node must also answer as a member with a quorum, since a quorum alone may include the victim. The old member's id is read before the proof, and only etcd's leader proposes the removal, so it does not cross the network as a request that could arrive late.
A process that does answer at the peer address is the member, as far as anybody can tell.

**Cost.** A node that starts waits while no peer can dial it, and after a power cut while either cannot. A refused copy waits and says why, but does not exit.

**Tests.** `TestARunningNodeIsNotRemovedOnAnothersWord`, `TestNoMemberIsRemovedWhileTheThirdIsAway` and `TestOnlyTheLeaderProposesARemoval`.
