# A store that was sent whole ranges stayed full

**Found by** outside tests of a large cluster and of zones.

**Symptom.** After a power cut, a store at 70% reached 94%, refused the rest of its ranges, and did nothing to free the room. Control answered with moves, which filled other stores.

**Cause.** The tables from which a snapshot had cut its span kept their files and values. Our compactions left those tables alone, and ran only once room was short. Placement took those bytes for data.

**Fix.** [Freeing replaced bytes](../freeing-replaced-bytes.md) has the steps and their numbers.

**Tests.** `TestWhatStagesHaveReplacedGivesItsSpaceBack`, `TestAStoreFreesWhatSnapshotsReplaceBeforeTheNextOnesFillIt` and `TestPlacementDoesNotAnswerPassingBytesWithMoves`.
