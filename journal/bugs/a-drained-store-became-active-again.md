# A drained store became active again

**Found by** a tester of the operator's tools.

**Symptom.** Drain one of five stores. Stop it and one other, and start each at the other's address, the drained one last, as when machines get new addresses at a restart.
The drained store is then active, and had 12 replicas again within 25 s. Nothing is lost, and `store remove` refuses it. But an operator who was told that it was drained may switch it off and erase it.

**Cause.** Draining and being displaced are values of one state. A store whose address another takes is displaced, and so is one that is given up as lost. It is active when it returns, or joins under a new id if it held nothing meanwhile.

**Fix.** The roster records which stores were draining when they were displaced. Such a store goes on draining when it returns, and so does its directory if that has to rejoin under a new id.
An empty directory at its address is a new store, and is active. `store remove` and `store undrain` end the record.

**Cost.** The last 1,024 such drains are remembered. A draining store whose disk is found damaged or old now rejoins as draining.

**Tests.** `TestADrainingStoreStillDrainsAfterItHasTradedAddresses`, `TestADrainFollowsItsDirectoryToANewID` and `TestAStoreThatWasUndrainedStaysActive`.
