# A restore did not say that an older backup has the ids

**Found by** a review of [the fix for an older backup's damaged ids](a-restore-chose-a-backup-with-damaged-ids.md).

**Symptom.** A file of the latest backup's ids was missing. The restored cluster answered requests with an id with 504, although an older backup and the log had every id.

**Cause.** The 504 and the restore's warning both named `recover ids`, which gives the ids up. Nothing named the way that keeps them.

**Fix.** The restore says so as soon as it finds the damage, and names `--backup`. It could load the older ids by itself, but they may be of another history, or have expired since. That would need checks which a restore from the older backup makes anyway.

**Cost.** None.

**Test.** `TestARestoreOfABackupWithDamagedIDsSaysWhereElseTheyAre`.
