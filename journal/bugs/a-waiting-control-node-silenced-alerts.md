# A waiting control node silenced two alerts

**Found by** a tester of the operator's tools.

**Symptom.** While one control node waited for its peers, the alerts on leaderless and under-replicated ranges could not fire.

**Cause.** That node knew of no range, and exported 0 for both. The alerts take the least of all nodes.

**Fix.** A node that is not serving exports neither count.

**Cost.** Those two series have gaps.

**Tests.** `TestANodeThatWaitsExportsNoCountOfRangesInTrouble`.
