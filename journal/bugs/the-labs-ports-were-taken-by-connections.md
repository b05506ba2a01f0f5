# The lab's ports were taken by connections

**Symptom.** On some VMs, six runs of `verify` ended without a verdict, because a node could not listen on its port.

**Cause.** Local clusters took ports from 12000 to 32000, which is below Linux's usual range for outgoing connections. Those VMs use
16384 to 32767, so a connection could take a node's port while the node was down.

**Fix.** The lab reads the kernel's range, and keeps outside it.

**Test.** `TestNodesListenOutsideTheOutgoingPorts`.
