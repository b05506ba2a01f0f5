# A switchover passed an earlier release's sink amid its load

**Found by** a tester of the operator's tools.

**Symptom.** A sink of `d2c6d7c4` was amid a first load that had begun before the standby's backup. `demote` did not wait, and the promoted cluster refused to go on with that load.

**Cause.** Such a sink does not report when its load began, and that was taken for no load.

**Fix.** A switchover waits for any sink that says it is loading and not since when.

**Left.** One that has stopped or is retrying reports no more than that, whether it has its rows or not. To wait for each of those would hold up switchovers for every idle sink, and for users' own.

**Cost.** The switchover also waits for such a load that began after the backup.

**Tests.** `TestASwitchoverWaitsForAnyLoadOfAnEarlierReleasesSink`. `TestASwitchoverWaitsForAnEarlierReleasesSinkThatStoppedAmidItsLoad` is marked.
