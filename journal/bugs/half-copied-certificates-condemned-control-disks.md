# Half-copied certificates condemned control's disks

**Found by** a tester of certificates.

**Symptom.** A control node started etcd while a new key had been copied and its certificate had not. It took its disk for damaged. With two such nodes, control stayed down and asked for a restore.

**Cause.** etcd reads the files itself, and every error of its start was put down to its data.

**Fix.** The node first checks the files with etcd's own loader, and waits until they fit. If they change while etcd starts and that start fails, the node exits and says so.

**Cost.** Such a node waits until the copy is finished.

**Tests.** `TestAHalfCopiedSetOfCertificatesIsNotTakenForDamage`.
