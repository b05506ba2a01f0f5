# `backup prune` removed a backup that was in use

A review of all that removes files found two cases: a running backup that a later one had overtaken, and one that a standby had chosen but not yet noted.

**Cause.** Nothing in the location told a running backup from an abandoned one. And a standby bound its cluster to a backup before it left its note.

**Fix.** A backup leaves a sign of life every ten seconds. A standby leaves its note first, and then makes sure that its backup is still the latest, so every pruning that could remove it sees the note.

**Test.** `TestPruningSparesAnOvertakenBackupWhileItRuns` and `TestAStandbyDoesNotBeginFromABackupThatAPruningIsAboutToRemove`.

**Wrong guess.** [An earlier fix](prune-removes-a-new-standbys-backup.md) read the notes again just before the removal, which only made the window smaller.
