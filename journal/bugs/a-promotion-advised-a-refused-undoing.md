# A promotion advised an undoing that was refused

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** `promote` was killed just after the location had recorded it, and a file of the demotion's ids was then lost. The next `promote` advised `demote --undo`, which the location forbids from then on.

**Cause.** Four refusals of `promote`, and one of `demote`, gave that advice without a look at the location's record.

**Fix.** Once any promotion is on record, none advises it. This standby is told to give `--force`, and another is told which one has been promoted.
The second run could skip the ids, which the first has loaded, but the standby may have been set back in between.

**Cost.** None.

**Test.** `TestAPromotionThatIsOnRecordAdvisesNoUndoingOfTheDemotion`.
