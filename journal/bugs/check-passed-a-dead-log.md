# `backup check` passed a log that had died

A tester of backups found it. The log's sink had been dead for two backups, and the check found no problem.

**Cause.** It looked only for logs that went further than the latest backup reached. A restore from an older backup had the same mistake, and ended early with success.

**Fix.** Both now fail if every log ends over a minute and a segment before the latest backup.

**Test.** `TestALogThatHasStoppedBeforeTheLatestBackupFailsTheCheck`.
