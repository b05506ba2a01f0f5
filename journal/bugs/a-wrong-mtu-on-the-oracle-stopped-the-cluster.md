# A wrong MTU on the oracle stopped the cluster

**Found by** a tester of the core.

**Symptom.** Run three control nodes, and create fifty consumers. Drop the packets of over 1,400 bytes that etcd's leader sends, which is mostly the oracle, and create one more. The oracle resigns after three seconds, and no other takes over.
Nobody gets a timestamp until the link is mended, although two control nodes are sound. That happened in three runs of three. With the same fault on another control node, commits went on.

**Cause.** etcd's heartbeats are small and have a connection of their own, so they pass, and the followers never campaign. Its entries hang behind the first large one.
`StepDown` asks for a transfer, which waits for a follower to catch up, and none can. So the node goes on leading etcd, and only the leader claims an epoch.

**Fix, not yet made.** If a leader has committed nothing for some seconds, and cannot pass on its lead, it should stop its member and join again as after a restart. Its peers then elect one of themselves. It should do so only while both of them answer its hellos.

**Tests.** `TestAnOracleWhoseLargePacketsAreLostGetsASuccessor` in `internal/lab/conformance` is expected to fail.
