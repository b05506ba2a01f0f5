# A refused promotion stranded both clusters

**Found by** a tester of the operator's tools.

**Symptom.** A new standby refused the `promote` of `d2c6d7c4`. The new `promote` advised `demote --undo`, which advised `promote`. Neither cluster served.

**Cause.** The old command had recorded the promotion in the location before control refused it. From then on the demotion could be neither undone nor recorded again with the ids that it lacked.

**Fix.** `demote` records a demotion again, at the same timestamp, if an earlier release left out what it carries. That changes nothing about who may write, so it is allowed after a promotion too. The advice no longer needs an undoing.

**Test.** `TestADemotionOfAnEarlierReleaseIsCompletedAfterARefusedPromotion`.
