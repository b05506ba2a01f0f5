# Stores that were added did not relieve full ones

**Found by** a tester of the operator's tools.

**Symptom.** Three stores filled with plain writes, and one was added in each rack, as the writer's error and the runbook say. After 90 s the new stores had no replica, and every put was refused.

**Cause.** Balance took both its sources and its targets from the stores that may be given a lead, which a full one may not.

**Fix.** A store that is full, and otherwise sound, is a source too. A new store that comes to lead two full followers [takes no values](a-leader-with-room-filled-both-followers.md).

**Cost.** Writes resume while replicas are still moving, and a full follower takes them from its reserve.

**Left open at first,** and since cured by [balance by bytes](../moving-data.md). Balance goes by counts, so a full store that has no more replicas than the others keeps them. We considered moving them whatever the counts, and did not build it. A store stays full until it has compacted,
so it would shed too many, and balance would bring them back. A range that is larger than a small disk's reserve could then go to and fro for ever. A cure needs balance by bytes. Draining the store works.

**Tests.** `TestStoresThatAreAddedRelieveFullOnes`, `TestAStoreThatIsAddedRelievesTheOnlyFullOne` and `TestAStoreInAFourthRackRelievesThreeFullOnes`.
`TestAFullStoreWithNoMoreReplicasThanOthersIsRelieved` covers the rest.
