# Stores answered the nodes and clients of another cluster

**Symptom.** A store died, and its address passed to a store of another cluster. A push that went there found no primary and rolled back half of a
committed transaction. A client's write was acknowledged by the other cluster. Foreign frames showed higher counts, so that two healthy stores retired their data.

**Cause.** Ids of stores and ranges are alike in all clusters, and only capture's streams and reads of history said which cluster they meant. The same held for
control's steps, for a capture node's first call to another shard, and for most calls to control: an acknowledgement could have been kept by another cluster.

**Fix.** One rule at the door. Every call that a node makes names its cluster, and every node refuses one that names another, as `Unavailable`, so that the caller
looks elsewhere. A connection for frames names both the cluster and the store. A store checks the cluster's id that TiKV's clients put in each request, and answers
`StoreNotMatch`.

That left clients that name no cluster, and restored copies, which have the original's id. But a copy always begins a timeline of its own.

- Every client repeats the id of the peer that control gave it, so that id is now made of the timeline and the store. A store refuses any other, even of its own earlier timelines, which a copy shares with
  its original. A client may keep its peers while a range's epoch stays the same, so the epoch that clients see rises with the timeline. For that, the high half of a timeline's id rises.
- Calls of stores and control nodes, and connections for frames, name the timeline too, and a store admits only its current one. Capture's already did.
- A store remembers its latest timeline and mark. Control refuses one whose timeline it never had, or that went on beyond the end of control's record of it.
  At first it allowed 10 s, for backups of a running cluster, but that [let old disks pass](old-control-disks-outgrew-the-stores-memory.md).

**What cannot be fixed.** Suppose that a copy's control node has an address that a client, or a capture node, dials for control. Compare that with a power cut at the moment of the copy, and a restart on the same addresses.
The disks are the same byte for byte, and a TiKV client sends nothing but the cluster's id and what it has just looked up, so every message is the same. The cluster must serve that client after the power cut,
and so the copy serves it too. Only consumers carry evidence, in their positions. `TestAClientDoesNotFollowItsControlAddressToARestoredCopy` is an expected failure.
Disks' records of their histories do not help: the copy begins a timeline of its own, but so does the restart. Nor could our own writers carry evidence, since they must also go on after a restore in place, which is the same copy at the same address.
For the same reason a copy admits a store that stopped when it was copied, and machines that are cloned with their memory are not told apart.
A request that names neither a cluster nor a peer is served, since it has nothing to check. None of TiKV's clients sends one.

**Cost.** After a new timeline, each client has one request refused for each range, and looks the range up again. A store that has not heard of the new timeline can open no connection to those that have.
So while one is cut off from control, a peer that restarts waits for it, and the restart of a second peer stops their ranges until it is heard again.
Two headers on each call between nodes. Stores of this version cannot be mixed with earlier ones.

**Tests.** `TestAPushThatReachesAnotherClusterCannotUndoACommit`, `TestAWriteIsNotAcknowledgedByAStoreOfAnotherCluster`,
`TestARequestThatNamesNoClusterIsNotAcknowledgedByAStoreOfAnother`, `TestAWriteIsNotAcknowledgedByAStoreOfARestoredCopy`,
`TestAPushThatReachesARestoredCopyCannotUndoACommit`, `TestARestoredCopyDoesNotAdmitAStoreOfItsOriginal`,
`TestFramesOfAnotherClusterCannotMakeHealthyStoresGiveUpTheirData` and `TestNoRoleAnswersANodeOfAnotherCluster` in `internal/store`, and
`TestFramesForAnotherStoreOrClusterAreRefused` in `internal/store/transport`.
