# A restore that was interrupted at its end never finished

**Found by** a tester of the operator's tools.

**Symptom.** `restore` was killed in its last second. Every later run then waited for the stores, and the cluster served nobody.
So it was with a forced promotion of a standby that had to give up half of a load.

**Cause.** Control first gives the cluster its parent, which ends all loads, and opens it a moment later. A second run tried to load the ids again, or to remove that half, before it asked control to go on.

**Fix.** Once the cluster has its parent, `restore` and `promote` load and count nothing, and only have control take its last steps. It costs nothing.

**Test.** `TestARestoreOrAPromotionThatIsInterruptedAtItsEndCanBeFinished`.
