# A control node ran as its peer's member of etcd

**Found by** a tester of backups and restores.

**Symptom.** A node was given a copy of a peer's folder `etcd/`. Two processes ran as one member, and one of them crashed and stayed out.

**Cause.** A start checked the cluster's id in etcd's log, and not the member's.

**Fix.** Before etcd starts, the node looks the log's member up in the database. If that has another peer address, the data counts as damaged, and the node rejoins.

**Cost.** A start reads etcd's log once more.

**Tests.** `TestANodeWithAPeersDataRejoinsAsItself`.
