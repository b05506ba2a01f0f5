# Certificates that were added later hung control

**Found by** a tester of security.

**Symptom.** A cluster with three control nodes was founded in plaintext, stopped, and started with `--certs`. The nodes waited for a quorum for ever, and nothing said why. Without `--certs` the cluster came back.

**Cause.** etcd keeps its members' `http://` URLs in its data, and dials those. `Quorum.founded` accepts either scheme, for the sake of a lone node.

**Fix, not yet made.** Dial the peers by the present scheme, or exit with the reason. Such a refusal must not pass for a damaged disk, as an error of `startEtcd` would.

**Tests.** `TestThreeControlNodesThatAreGivenCertificatesServeOrSayWhyNot` in `internal/lab/conformance` is expected to fail.
