# A moved standby declared a loss

**Found by** a tester of the restores.

**Symptom.** After all of a standby's directories had moved, a lossless switchover refused a consumer with `data_lost`.

**Cause.** `declareLossOfCopies` treats a standby like a cluster that has commits of its own. To exempt every standby would hide a real loss, since its directories may be a backup from before its promotion.

**Fix.** From cluster version 3, a standby declares nothing as it moves. `promote` records whether the location already named it as promoted, and control declares a loss if so and the standby has ever started from copies.
The cost is a needless loss if a moved standby's promotion is interrupted just after the location has recorded it. An offline promotion leaves no such record, so to put a standby's backup back after one gives that branch up with no declared loss.

**Test.** `TestAMovedStandbyDeclaresALossOnlyIfItWasPromotedBefore`.
