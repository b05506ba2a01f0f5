# A rig read its list of nodes while one was added

**How it showed.** The race detector failed `TestARangeWithTwoOfItsDisksRecoversThoughOneHoldsASplitThatWasNeverCommitted`.
Without it, that test could have crashed, very rarely. No node runs this code.

**Cause.** A rig's network lists the cluster's nodes to tell who has dialled a connection, at any moment. The test adds a spare store meanwhile.

**Fix.** `Cluster.Add` and `Cluster.Nodes` share a lock. It costs nothing that can be measured.

**Test.** The same one, with `-race`.
