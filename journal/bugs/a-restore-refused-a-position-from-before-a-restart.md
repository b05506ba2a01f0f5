# A restored cluster refused a sound position from before a restart

**Found by** a tester of backups.

**Symptom.** The log was down while billing stored a position and the cluster restarted. The log caught up, and after a restore billing got `history_diverged`.

**Cause.** The log knew only the timeline in which each segment ended. So a timeline counted as settled only up to the last segment that had ended in it, and a position that claimed more looked like proof of a set-back.

**Fix.** The first segment in a timeline records where each timeline began, and how far the one before had been settled.
The sink goes on without that if the cluster does not answer for ten seconds, since it may hold the last copy of its changes. Such a log, like one of an earlier release, still refuses those positions.
To count the position's evidence instead was no good, since that covers only its last seconds.

**Test.** `TestARestoredClusterAcceptsThePositionsOfRunsThatItsLogSleptThrough`.

**Still open.** `TestARestoredClusterAcceptsASoundPositionThoughItsLogLacksTheRestarts` shows the refusal by a log without those times.
