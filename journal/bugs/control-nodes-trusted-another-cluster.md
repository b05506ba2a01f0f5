# Control's peer port did not check the cluster everywhere

Found by reading, beside [the stores' bug](stores-answered-another-cluster.md), whose fix covers control's gRPC calls too. etcd checks its own messages.

**Cause.** A request to replace a member or change the leader named only the asker's address. An empty node that was started with other `--peers` counted as a peer.
And etcd takes its cluster's id from its log, or from whichever peer answers first, so a node could run another cluster's etcd under this one's identity.

**Fix.** Each call on the peer port names its cluster, and each hello its `--peers`. A node checks that etcd's id is the one that follows from the founders, and otherwise counts as damaged.

**Found in review.** That id also depends on whether the founders had certificates, so a lone node that was later given `--certs` took its own data for another cluster's, and would not start. Both ids are now accepted.

**Cost.** The peer port's protocol has those two new fields. A node with other `--peers` no longer counts as a peer, and one with another cluster's etcd must rejoin.

**Tests.** `TestANodeOfAnotherClusterGetsNoLeave`, `TestALoneNodeKeepsItsDataWhenItIsGivenCertificatesOrLosesThem`, and a case each in `TestWhatANodeDoesAtStart` and `TestADamagedNodeRejoinsAndKeepsItsData`.
