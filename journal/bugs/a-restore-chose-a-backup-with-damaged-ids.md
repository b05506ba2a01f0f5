# A restore chose a backup with damaged ids

**Found by** a review of the manual's caveats.

**Symptom.** For billing's sake, `restore` started from an older backup, one of whose files of ids was missing. The cluster then refused every request with an id for up to `--gc-ttl`, although the latest backup was sound.

**Cause.** Ids came only from the backup that gave the rows.

**Fix.** If any are missing up to the latest backup, the restore loads that one's too. It has all that were owed at its timestamp. To pass over the older backup instead would have left a billing period open for good.

**Cost.** None unless a file is damaged.

**Test.** `TestARestoreFromAnOlderBackupTakesDamagedIDsFromTheLatest`.
