# A wrong MTU on the oracle stopped the cluster

**Found by** a tester of the core.

**Symptom.** Run three control nodes, and create fifty consumers. Drop the packets of over 1,400 bytes that etcd's leader sends, which is mostly the oracle, and create one more. The oracle resigns after three seconds, and no other takes over.
Nobody gets a timestamp until the link is mended, although two control nodes are sound. That happened in three runs of three. With the same fault on another control node, commits went on.

**Cause.** etcd's heartbeats are small and have a connection of their own, so they pass, and the followers never campaign. Its entries hang behind the first large one.
`StepDown` asks for a transfer, which waits for a follower to catch up, and none can. So the node goes on leading etcd, and only the leader claims an epoch.

**Fix.** A leader that has committed nothing for four seconds sends no message of Raft until a peer leads, or for two seconds at most. Its peers then elect one of themselves.
It does so only if all nodes serve, and each has saved its identity eight times meanwhile. So it never does with a node down, and waits longer on a slow machine.
To stop the member would have worked too, but it could then come back only with the leave of both peers.

**Cost.** Such a fault still stops timestamps for about five seconds.

**Tests.** `TestAnOracleWhoseLargePacketsAreLostGetsASuccessor` in `internal/lab/conformance`, and `TestALeaderYieldsOnlyIfItCommitsNothingWhileAllNodesAreAtWork`.
