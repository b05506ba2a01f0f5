# Control stayed down long after a cut between its nodes had healed

**Found by** a tester of the operator's tools.

**Symptom.** Drop all packets to and from the peer ports of three control nodes for 60 s, and then let them pass. Commits resumed some 48 s later, at TCP's next retransmission, which backs off to two minutes. After a cut of 5 s they resumed in 4 s.
Or drop only the packets of the connections that are open, as a firewall does that has forgotten them. Nothing committed for 167 s, though every new connection worked. If all other ports are treated so, commits resume in 6 s.

**Cause.** etcd means to leave a stream that has been silent for five seconds, but that timeout has no effect. `NewTimeoutTransport` puts it in the transport's `Dial`, and Go prefers the `DialContext` that `NewTransport` has set.
etcd's own listener would have deadlines too, but the peer port is ours, and has none. So Raft's messages keep going to a dead stream until TCP retransmits, or its keepalive gives up. Our own hellos dial again, so the nodes say only that they wait for a quorum.

**Fix.** None has been made yet. A deadline on the connections that the peer port accepts would make the sender drop the stream. It then sends single requests, on pooled connections that are dead too. So the dialling side needs a deadline as well,
or etcd's transport to a peer must be made anew when that answers hellos and no message comes from it.

**Tests.** `TestControlLeavesConnectionsThatHaveFallenSilent` is expected to fail. It passes if the connections are closed instead.
