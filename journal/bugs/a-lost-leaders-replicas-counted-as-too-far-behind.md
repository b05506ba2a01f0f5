# A lost leader's replicas counted as too far behind

**Symptom.** As soon as a zone was lost, `status` said that a third of its replicas were too far behind to count. None needed a snapshot.

**Cause.** Those were the ranges that the zone had led. A new leader has heard nothing from the old one, and took it to have no entry.

**Fix.** No voter is counted while the log reaches back to the last entry that every replica is known to have.

**Test.** `TestALostLeaderIsNotOutrunWhileItsSuccessorHasAllThatItLacks`.
