# A second restore could not be undone

**Found by** a tester of the operator's tools.

**Symptom.** Restore a cluster, commit, restore it again, and undo that, all by the page on backups. The cluster came up with the history from before the first restore.

**Cause.** The page moved each directory to one fixed name. The second time that name existed, so `mv` put the directory inside it.

**Fix.** The name has the time in it. The page also says what to do with a mount point, where `mv` fails and the backup would be unpacked over the old files.

**Cost.** None.

**Tests.** `TestABackupThatIsTakenAsThePageSaysCanBeRestoredAndTheRestoreUndone` now restores twice, and undoes both.
