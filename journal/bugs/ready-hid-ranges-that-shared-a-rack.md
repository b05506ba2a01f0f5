# `ready` hid ranges that shared a rack

**Found by** a tester of the operator's tools.

**Symptom.** Once a rack had returned from a repair, `status` said `ready` with no warning, while 527 of 600 ranges had two replicas in one rack. The loss of the next rack lost 265 of them.

**Cause.** The census counted the racks that were up, and never looked at those of a range's voters.

**Fix.** While three racks are up, such ranges are counted, shown and keep `ready` false. With fewer, `ready` vouches only for one store, and the runbook allows no step for a whole rack.

**Cost.** `ready` stays false until the replicas have moved back, and for as long as the third rack has no room.

**Tests.** `TestTheRangesAreNotReadyUntilTheyHaveSpreadOverAThirdRack`.
