# A restore just after a backup left a period open

**Found by** a reviewer, from the code.

**Symptom.** If a cluster is lost within a minute of its last backup, the billing period that was open then never closes on the restored one.

**Cause.** The sink's stored audit ends up to a minute before its checkpoint, and the restored cluster has no history below the backup. The manual advised an older `--backup`, but the default was the latest.

**Fix.** By default, such a restore starts from the last backup at or below the hold of billing's periods, if the log reaches from there. Otherwise it warns.

**Cost.** That restore replays the log since the older backup.

**Test.** `TestThePeriodOfTheLastBackupClosesAfterADefaultRestore` checks the choice. Its sink ends with `--until` and so audits to its end, and no test kills one within that minute.
