# Full disks made sound control nodes call themselves damaged

**Found by** a tester of the operator's tools.

**Symptom.** Give three control nodes a small ext4 each, and a supervisor that restarts them. Keep 900 consumers acknowledging, so that etcd's log grows quickly, and fill each disk but for 40 KiB.
When the log reaches the end of its file, the nodes end with "no space left on device", as they should. At their next start some log "cannot use this control node's data", and keep running.
If two do, control stays down after room has been made, and says that a majority of its disks are damaged and must be restored. No process exits, so a supervisor does not help.
If only one does, it sets sound data aside. It takes a record that is larger than the room left, so it is much rarer with few consumers.

A restart by hand, once there is room, cured it in all runs but one. That one was on an overloaded machine, and its logs were not kept.

A node that rejoins on a disk with under 64 MB free is also admitted anew at every start, and adds a folder to `retired/` each time. One run made 59.

**Cause.** The last record of a file of the log runs past the part that was allocated beforehand, and a full disk cuts it short. `dropTornRecord` leaves a record that runs past the end of its file.
etcd's own repair first copies the whole file, fails for want of room, and does not say why. `cannotRun` sees no error of the system, and so takes the data for damaged.

**Fix.** This is a proposal, and has not been made. Cut such a record off in `dropTornRecord`, which needs no room, after checking that no sound record follows it. Or end the node whenever the repair fails and the disk has no room for the copy.
Make sure of room for a log before asking to be admitted.

**Tests.** `TestALogThatAFullDiskHasTornIsNotTakenForDamage` is marked as expected to fail.
