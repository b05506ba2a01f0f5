# Stores answered the nodes and clients of another cluster

**Symptom.** A store died, and its address passed to a store of another cluster. A push that went there found no primary and rolled back half of a
committed transaction. A client's write was acknowledged by the other cluster. Foreign frames showed higher counts, so that two healthy stores retired their data.

**Cause.** Ids of stores and ranges are alike in all clusters, and only capture's streams and reads of history said which cluster they meant. The same held for
control's steps, for a capture node's first call to another shard, and for most calls to control: an acknowledgement could have been kept by another cluster.

**Fix.** One rule at the door. Every call that a node makes names its cluster, and every node refuses one that names another, as `Unavailable`, so that the caller
looks elsewhere. A connection for frames names both the cluster and the store. A store checks the cluster's id that TiKV's clients put in each request, and answers
`StoreNotMatch`. A client that names no cluster cannot be checked, and a restored copy of a cluster has the same id as the original.
`TestARequestThatNamesNoClusterIsNotAcknowledgedByAStoreOfAnother` and `TestAWriteIsNotAcknowledgedByAStoreOfARestoredCopy` are expected failures.

**Cost.** One header on each call between nodes. Stores of this version cannot be mixed with earlier ones.

**Tests.** `TestAPushThatReachesAnotherClusterCannotUndoACommit`, `TestAWriteIsNotAcknowledgedByAStoreOfAnotherCluster`,
`TestFramesOfAnotherClusterCannotMakeHealthyStoresGiveUpTheirData` and `TestNoRoleAnswersANodeOfAnotherCluster` in `internal/store`, and
`TestFramesForAnotherStoreOrClusterAreRefused` in `internal/store/transport`.
