# A follower without room is never told of deletes

This is still open, and has no test.

**Found by** a tester of the fix that lets a follower store only what it has room for. On three stores, one with 22% of its reserve free stayed behind after all data was deleted. `d2c6d7c4` recovers from that in 15 s.

**Cause.** Leaders withhold the deletes, and below 25% `ClaimStage` refuses even an empty snapshot. With more room, deletes of under 1/32 of a range earn no snapshot. Amid an upgrade, the entries of earlier leaders have no hint, and so can take a follower to 7%.

We have kept that fix, since such a store used to fill its disk and end. Next we would try to let small snapshots and deletes go further into the reserve.
