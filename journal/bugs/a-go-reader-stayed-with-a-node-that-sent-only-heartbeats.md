# A Go reader stayed with a node that sent it only heartbeats

**Found by** an outside test that checked a record of clients under faults.

**Symptom.** A capture node kept its streams from the stores, and could open no new connection to them. Readers of previous values or of older history got nothing from it for as long as that lasted, beside a sound node.

**Cause.** At a heartbeat the reader judged the node's checkpoint, which was current. It judged its own feed only at a checkpoint, and none came.

**Fix.** A stream that has brought nothing for 30 s, while its node is well beyond it, leaves for a twin. Each next node gets twice as long, so a replay whose first step is slow everywhere still ends.

**Test.** `TestAStreamLeavesANodeThatIsUpToDateAndSendsOnlyHeartbeats`.
