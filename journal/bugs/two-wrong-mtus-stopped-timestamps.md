# Two control nodes with a wrong MTU stopped timestamps

**Found by** a tester of the core's fixes.

**Symptom.** Two control nodes lost all packets of over 1,400 bytes, in both directions. After the next large write nobody had a timestamp until the links were mended.

**Cause.** Every quorum included such a node, so [another leader](a-wrong-mtu-on-the-oracle-stopped-the-cluster.md) did not help. The connections that hung were never replaced either.

**Fix.** A node whose commit index has stood still for eight seconds limits the segments of its peer port to 1,200 bytes, and resets that port's connections. Timestamps then went on after about ten seconds, in each of three runs.

We first used small segments from the start. That hid the fault altogether where packets are dropped on the wire. But a filter on the machine itself sees several segments as one packet, so there the link crawled, and
a leader that crawls does not yield: with 300 consumers, a third of the requests for a timestamp failed for as long as the fault lasted.

**Cost.** An outage of control of over eight seconds resets the peer connections once, and a copy of the database that is under way then begins again. The packets stay small until the node restarts.

**Tests.** `TestANodeThatSeesNothingCommittedHasItsPeersSendSmallPackets`.
