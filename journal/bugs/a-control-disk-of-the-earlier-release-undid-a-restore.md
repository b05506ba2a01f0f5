# A control disk of the earlier release undid a restore

**Found by** a tester of the operator's tools.

**Symptom.** A cluster of `f9a35a2` was restored, and started on the new build. One control node was later given its directory from before the restore. It took part, and control lost its quorum or its sound records.

**Cause.** [The check of histories](one-control-disk-undid-a-restore.md) reads `member.json`, in which the earlier release saved none. An empty history passed for part of any.

**Fix.** A node whose `member.json` has no history takes it from the oracle's record in its own database, before it answers any peer.

**Cost.** Such a node reads its database twice at that start.

**Tests.** `TestADiskWhoseIdentityHasNoHistoryShowsTheOneInItsDatabase`.
