# A replay after pruning moved keys back

**Found by** an outside tester, and in three more forms by a tester of the sinks.

**Symptom.** With the history pruned or emptied while a letter waited, its replay wrote the old value over a newer one, revived a deleted key, or spoiled the previous value of a change that was kept. We reproduced it on f9a35a2.
The page allows any pruning with `--period 0` and promises that a replay never moves a key back, so no words leave it out. A replayed row whose key was deleted meanwhile also had null key columns in closed periods.

**Cause.** The replay inferred a letter's successor from the history, and took none for "the key has not changed". An emptied history was not noticed before the first close, because its floor was null. A delete of a key that did not fit had no columns.

**Fix.** The transaction that writes a letter's successor records its timestamp in the letter. If the history lacks that change, the letter stays and says why. For a letter of format 2, the store is asked whether its key has changed.
The floor is 0 until a period has closed. A delete of a key that has never fitted waits behind its letter, and a replay gives its successor the key's columns.

**Cost.** A letter whose successor was pruned can only be discarded, unless that change is put back.

**Tests.** `TestVerdicts/ReplayAfterPruningMovesNoKeyBack`, the same `InTheEarlierFormat`, `/HistoryThatIsEmptiedBeforeTheFirstCloseStopsTheSink` and `/ReplayedRowThatWasDeletedKeepsItsKeyColumns`.
