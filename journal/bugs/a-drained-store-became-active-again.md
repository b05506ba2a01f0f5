# A drained store became active again

**Found by** a tester of the operator's tools.

**Symptom.** Drain one of five stores. Stop it and one other, and start each at the other's address, the drained one last, as when machines get new addresses at a restart.
The drained store is then active, and had 12 replicas again within 25 s. Nothing is lost, and `store remove` refuses it. But an operator who was told that it was drained may switch it off and erase it.

**Cause.** Draining and being displaced are values of one state. A store whose address another takes is displaced, and so is one that is given up as lost. It is active when it returns, or joins under a new id if it held nothing meanwhile.

**Fix.** This is a proposal, and has not been made. Record draining apart from the state, and let only `store remove` end the id of a store that drains.

**Tests.** `TestADrainingStoreStillDrainsAfterItHasTradedAddresses` is marked as expected to fail.
