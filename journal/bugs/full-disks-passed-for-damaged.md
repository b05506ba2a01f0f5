# Full disks made sound control nodes call themselves damaged

**Found by** a tester of the operator's tools.

**Symptom.** Two control nodes' disks filled, and a supervisor restarted them. Both gave up their data as damaged, and control stayed down after room was made, until they were restarted by hand.

**Cause.** Each had ended amid a write that made etcd's log longer. We left such a record to etcd, which copies the whole file before it repairs it, and does not say why that has failed.

**Fix.** The node zeroes that record in place, which takes no room, unless its length is impossible or sound records follow it.

**Cost.** None.

**Tests.** `TestARecordThatAFullDiskCutOffAtTheFilesEndIsDroppedInPlace`.
