# A new rack never got its share

**Found by** a tester of the core, who watched a lost rack return to a cluster of 32 stores.

**Symptom.** Start three stores, split the keys into 1,000 ranges, and add a fourth store in a rack of its own. Each should end with 750 replicas. In two runs of two the new store stopped at 209, and the others kept 911 to 940.
With 32 stores in four racks, a rack that was killed, repaired and started again stopped at 63 replicas for each store, against 105 for the others. So adding stores, as the runbook advises for a filling disk, can help very little.

**Cause.** `sample` in `internal/control/placement/upkeep.go` moves its cursor on by 64 ranges, but `Balance` tries only the first eight of those as moves. So the same eighth of a store's list is tried for ever.
Those places fill with ranges that already have a replica in the new rack, and that cannot move there again.

**Fix.** While a store has too many replicas, balance moves its cursor on by only as many ranges as it has tried as moves.

**Cost.** Balance makes the moves that it used to miss, within the same budget. A cluster that had stopped short goes on after the upgrade.

**Tests.** `TestAStoreInANewRackGetsItsShareOfReplicas` in `internal/control/placement`.
