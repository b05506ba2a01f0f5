# A new column waited for nobody

**Symptom.** After a column was added, the PostgreSQL sink waited for ever, and its log blamed old transactions. There were none.

**Cause.** It [learns of old snapshots from `VACUUM`](copy-gave-a-new-column-as-null.md). That only warns of a table which belongs to another role. And with `vacuum_defer_cleanup_age` it keeps rows for so many transactions, of which there were no more, since the sink was the only writer.

**Fix.** A sink that may not vacuum its progress exits and says how to let it. One that may first uses up the deferred transactions.

**Cost.** That many empty transactions for each edit. They end the grace that the setting gives to queries on standbys.

**Test.** `TestSinkThatMayNotVacuumItsProgressSaysSo` and `TestNewColumnIsNotHeldUpByDeferredCleanup`. `TestWaitForOldSnapshotsIsLoggedAndSurvivesTakeoversAndViews` found no fault.
