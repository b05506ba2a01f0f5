# A demotion was undone after an offline promotion

**Symptom.** After `promote --force --offline`, `demote --undo` succeeded on the old primary, and both clusters committed.

**Cause.** The undoing took the lack of a promotion's record in the backup location as proof that there was no promotion. An offline promotion leaves no record.

**Fix.** Every standby that has ever followed the location must answer that it has not been promoted, unless the operator names it with `--not-promoted`. [The options](../standby.md#one-writer).

**Tests.** `TestADemotionIsNotUndoneAfterAnOfflinePromotion` and `TestAnUndoingNeedsAFreshAnswerFromEveryStandbyThatEverFollowed`.
