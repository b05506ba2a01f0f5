# A forced `gc` stopped collection

**Found by** a tester of the operator's tools.

**Symptom.** After `gc --force` had left a consumer behind, the horizon stood still until that consumer's hold lapsed, which can take 72 hours. The runbook offers that call for a disk that is filling.

**Cause.** A hold below the horizon still counted as the lowest, though its consumer could never resume.

**Fix.** Such a hold holds nothing. An acknowledgement at or above the horizon makes it count again.

**Cost.** None.

**Tests.** `TestAHoldThatWasPassedByForceHoldsNothing`. A tester of the core found the same, and wrote `TestAConsumerThatWasLeftBehindHoldsNoHistory`.
