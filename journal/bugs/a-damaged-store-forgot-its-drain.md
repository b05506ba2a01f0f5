# A damaged store forgot its drain

**Found by** a tester of replication and storage.

**How it showed.** A drained store found a damaged table, rejoined as an active store, and had nine replicas within 30 s.

**Cause.** Its id was only in the data that it could not open, so control took its directory for an empty one.

**Fix.** The file `last-store`, beside the data, names the store, and from cluster version 3 on a join passes that on. Control uses it only for the drain.
It is not sent as the previous id, with which control may give a store up as lost. Going by the address would have failed for a store that returns at another.

**Cost.** A store whose `data/` alone is moved away goes on draining too. Data that is damaged before its first start with this release has no such file.

**Tests.** `TestADrainOutlastsDamageThatHidesTheStoresID`.
