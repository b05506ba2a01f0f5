# A sink did not know of a loss that an earlier release had accepted

**Found by** a review of the manual's exceptions.

**Symptom.** A sink had gone on across `recover ranges` under `d2c6d7c4`. After the upgrade, a resend could put the store's older rows into its ledger.

**Cause.** That build stored no word of the loss, and the sink asked only for losses above its checkpoint.

**Wrong guess.** We had thought that only refusing every upgraded sink could help. But the cluster keeps the loss, and the progress has the start of each table.

**Fix.** At each connection the sink asks when the last loss of ranges ended. A table that began before then, and has passed it, is [treated as after any such loss](../outliving-a-loss-of-ranges.md).

**Cost.** One call for each connection. A table is doubted even if it was loaded again under the earlier release.

**When the cluster has forgotten it too.** A cluster forgets a loss below its horizon when it declares another, and one from before the backup when it is restored or switched over. If that came before the sink's first start with this release, neither side has a record.
The two then store the same as a pair that never lost a range, so any rule that refuses one refuses both. We now do. The cluster says up to when it may have forgotten a loss, and the progress records that it has been held to that once.
So the cost falls only on destinations that an earlier release began, in a cluster that has had such an event since: no resend in a ledger or a log, and `--delete-unmatched` for a webhook with a `where`. `TestALogIsNotSentATableAgainAfterALossThatNobodyRemembers` has the cases.
At first a switchover put every older sink in doubt. But it passes on each loss since the standby's backup, so where it has recorded that backup, only sinks from before then are doubted.
A sink that `c8955f36` began has recorded its losses, and need not be doubted at all. We found no field that only its first start writes, so it cannot be told from one that it took over.

**Tests.** `TestALogIsNotSentATableAgainAfterALossThatAnEarlierReleaseAccepted`, and the end of `TestALedgerWaitsForACorrectionThatARecoveryHasLost`.
