# Certificates that were added later hung control

**Found by** a tester of security.

**Symptom.** A cluster with three control nodes was founded in plaintext, stopped, and started with `--certs`. The nodes waited for a quorum for ever, and nothing said why. Without `--certs` the cluster came back.

**Cause.** etcd keeps its members' `http://` URLs in its data, and dials those. `Quorum.founded` accepts either scheme, for the sake of a lone node.

**Fix.** A control node with peers exits at once if its log shows that the cluster was founded the other way, with certificates or without, and says to start it as before. Nothing is set aside.
We did not make the change itself work. etcd has no setting for how it dials, and to rewrite its members in the database, the snapshots and the log of three nodes could end a sound cluster.

**Cost.** None. Certificates still cannot be added to such a cluster, and [the guide](../../docs/security.md) now says so.

**Tests.** `TestThreeControlNodesThatAreGivenCertificatesServeOrSayWhyNot` in `internal/lab/conformance`.
