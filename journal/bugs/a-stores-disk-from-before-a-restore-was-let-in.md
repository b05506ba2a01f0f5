# A store's disk from before a restore was let in

**Found by** a tester of backups and restores.

**Symptom.** The stores alone were restored, and confirmed a commit. One was then started from its directory from before the restore. Reads lacked the commit while `status` said `ready`. With all three such disks, the feed served a commit that no store had.

**Cause.** That disk had counted more synced writes than the restored one, and control recorded a store's start only when a range moved.

**Fix.** A replica ends its wait for witnesses only once control has recorded its store's start, and the starts of those witnesses. Disks of earlier starts are then set aside. `--accept-old-stores` is the way back if they are all that is left.
A witness must be on record too, since two copies go on at the word of a third, whose later disk then belongs to neither history. If it restarts before that, it is asked again.

The store asks when a proof lacks nothing else. It cannot ask at the join, since a copy that its peers then refuse would shut out the latest disk.

**An earlier attempt.** At first a store only reported that it had taken part, and control recorded that a second or two later. A tester of that fix killed the restored stores sooner, and an earlier disk still got in.

**Cost.** One more write of the roster for each start, which the store now waits for. A store that has restarted also needs control when it first relies on a peer's new start, so it takes no new replica from that peer while it is cut off from control.

**Tests.** `TestStoresDisksFromBeforeARestoreAreAdmittedOnlyOnAnOperatorsOrder`, `TestADiskFromBeforeARestoreIsRefusedThoughTheRestoredStoresRanOnlyForAMoment`, and `starts_test.go` in `store/replica` and in `control/roster`.
