# An earlier release's restore hid the loss of its ids

**Found by** a tester of the operator's tools.

**Symptom.** `d2c6d7c4` restored a cluster, which was upgraded within `--gc-ttl`. A repeat of a request from before the backup was applied again, as under that release, and `recover ids` said that no id was missing.

**Cause.** Only `Lineage.forgotten` tells of lost ids, and that release never wrote it.

**Fix.** Such a restore is told from its ancestor, which is no copy and has no `backup_ts`, and its time from the id of the timeline that it began. Every node derives the lost ids from that.
The backup's time is not on record, so the stores cannot tell a repeat by its writes, and refuse each id that they lack. That ends when the horizon passes the restore, or with `recover ids`, which `Forgotten.given_up_until` records.

**Other options.** Control could declare the loss once, as it starts or as the upgrade is finalized. Repeats would be applied until it had, and it would begin a timeline in an upgrade that promises no stop.
Raising `outcomes_until` could have stood for the new field, but a later restore by `c8955f36` raises that too.

**Cost.** A cluster that is upgraded within hours of such a restore refuses new ids until an operator acts.

**Tests.** `TestAClusterThatAnEarlierReleaseRestoredKnowsThatItLacksTheIDs`, and `TestAClusterThatWasRestoredWithoutIDsRefusesToGuessOnceItIsUpgraded` with the real build.
