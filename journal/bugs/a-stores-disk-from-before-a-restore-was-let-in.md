# A store's disk from before a restore was let in

**Found by** a tester of backups and restores.

**Symptom.** The stores alone were restored, and confirmed a commit. One was then started from its directory from before the restore. Reads lacked the commit while `status` said `ready`. With all three such disks, the feed served a commit that no store had.

**Cause.** That disk had counted more synced writes than the restored one, and control recorded a store's start only when a range moved.

**Fix.** A store reports that it has taken part in a range, and any control node that hears that records the start. Disks of earlier starts are then set aside. `--accept-old-stores` is the way back if they are all that is left.

A start is recorded a second or two after it takes part. If the restored stores die before that, an earlier disk still gets in. We cannot record it at the join, since a copy that its peers then refuse would shut out the latest disk, which `TestTheLatestDisksMayBePutBackAfterCopiesThatOnlyAPeerRefused` forbids. Having the witnesses remember the start has not been tried.

**Cost.** One more write of the roster for each start.

**Tests.** `TestStoresDisksFromBeforeARestoreAreAdmittedOnlyOnAnOperatorsOrder`. `TestADiskFromBeforeARestoreIsRefusedThoughTheRestoredStoresRanOnlyForAMoment` is an expected failure.
