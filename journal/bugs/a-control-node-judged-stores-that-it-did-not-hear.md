# A control node judged stores that it did not hear

**Found by** an outside record of clients under faults.

**Symptoms.** After a replacement at a new address, the new control node called all stores down, and refused the permits that the procedure's last step needs. And with one broken link, `store lost` gave up a store that was running.

**Cause.** Each call went by the reports of the node that was asked. A refusal was final, so the command never tried the next address.

**Fix.** A node to which no store has ever reported answers 503 while a peer hears some, and names that peer. It does the same in place of refusing a permit, while a peer hears more nodes than it ever has. The commands for the status and for permits then ask the next node. A store counts as running if its peers or another control node hear it.

**Tests.** `TestANodeThatNoStoreKnowsLeavesStatusAndPermitsToTheOthers` and `TestAStoreThatOtherNodesHearIsNotGivenUp`.
