# A prewrite stepped over collected garbage, once for each key

**Symptom.** Two prewrites of 450 KB hung two stores for minutes. An honest insert of 1,700 rows into an emptied table held the checkpoint for up to 9.5 s.

**Cause.** Collected garbage is deleted keys until Pebble compacts it, and a seek steps over all of them up to the next live key. A cursor's iterators spanned all of a request's keys, so each
seek could cross all of that garbage again, on the loop. The lookup of previous values did the same beside it. The engine in memory keeps no deleted keys, so no test on it could show this.

**Fix.** Each seek is bounded to its own key, and a rollback record's to its own start. None goes forward from below the horizon, where a hot key's collected versions lie: there a cursor sees only the key's last change.
Opening an iterator for each seek was too slow for 32,768 keys, so the iterators are narrowed instead. A scan crosses the garbage in its span at most a few times, and not on the loop.

**Left.** A key that was deleted, and all of whose versions have been collected, costs a step for each of its own until they are compacted. The request is charged for those steps, so a turn has one such request in each class, and not hundreds.
`TestNoLookupStepsOverTheGarbageOfItsOwnDeletedKey` shows that, as an expected failure.

**Tests.** `TestNoLookupStepsOverTheGarbageOfOtherKeysOrOfALiveOne`, and on real processes `TestAPrewriteBesideCollectedRollbacksDoesNotHangTheStores` and `TestAnHonestInsertIntoAnEmptiedTableDoesNotHangTheStores`, where the insert now takes about 40 ms.
