# A prewrite stepped over collected garbage, once for each key

**Symptom.** Two prewrites of 450 KB hung two stores for minutes. An honest insert of 1,700 rows into an emptied table held the checkpoint for up to 9.5 s.

**Cause.** Collected garbage is deleted keys until Pebble compacts it, and a seek steps over all of them up to the next live key. A cursor's iterators spanned all of a request's keys, so each
seek could cross all of that garbage again, on the loop. The lookup of previous values did the same beside it. The engine in memory keeps no deleted keys, so no test on it could show this.

**Fix.** Each seek is bounded to its own key, and a rollback record's to its own start. None goes forward from below the horizon, where a hot key's collected versions lie: there a cursor sees only the key's last change.
Opening an iterator for each seek was too slow for 32,768 keys, so the iterators are narrowed instead. A scan crosses the garbage in its span at most a few times, and not on the loop.

**A deleted key** at first still cost a step for each of its own collected versions, since none was left to stop the seek. Now a sweep leaves a key's last delete for as long as the engine has over 16 versions beneath it,
collected or not. A sweep after the compaction takes it. The cost is a seek for each deleted key in a sweep, beside the loop, and one small version for each such key until its range is written and swept again.
Deleting a range of the engine's keys instead would slow every iterator until the next flush.

**Tests.** `TestNoLookupStepsOverTheGarbageOfOtherKeysOrOfALiveOne`, `TestNoLookupStepsOverTheGarbageOfItsOwnDeletedKey`, `TestSweepAfterSweepLeavesALookupFewSteps`, and on real processes `TestAPrewriteBesideCollectedRollbacksDoesNotHangTheStores` and `TestAnHonestInsertIntoAnEmptiedTableDoesNotHangTheStores`, where the insert now takes about 40 ms.
