# An earlier release's restore hid the loss of its ids

This bug is open.

**Found by** a tester of the operator's tools.

**Symptom.** `d2c6d7c4` restored a cluster, which was upgraded within `--gc-ttl`. A repeat of a request from before the backup was applied again, as under that release, and `recover ids` said that no id was missing.

**Cause.** Only `Lineage.forgotten` tells of lost ids, and that release never wrote it.

**Fix.** None has been built. The restore can be told from its ancestor, which has no `backup_ts`, as `SinksUnknown` does. But the backup's time is not on record, so the stores could not tell a repeat from a new request by its writes.
They would have to refuse every new id, from the moment of the upgrade, in a cluster that was taking them. Nor does the lineage say for how long, or have a place to record that `recover ids` has ended it.
Control could declare the loss as the upgrade is finalized, which supplies both. That would begin a timeline in an upgrade that promises no stop.

**Cost.** None.

**Test.** `TestAClusterThatAnEarlierReleaseRestoredKnowsThatItLacksTheIDs` is marked.
