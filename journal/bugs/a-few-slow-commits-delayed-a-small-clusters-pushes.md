# A few slow commits delayed a small cluster's pushes

**Found by** seed 794 of the simulation, when [deltas](../catching-up-by-versions.md) changed its course.

**Symptom.** A calm checkpoint was 320 ms old, where 300 are allowed.

**Cause.** A few commits that had waited for one key were a period's only sample, and raised the age for pushes from 60 to 725 ms. [That was known](a-waiting-lock-held-a-large-clusters-checkpoint.md), and mended only for large clusters, on the guess that small ones did not need it.

**Fix.** Fewer than 16 lives can only double the age for pushes in any cluster. [The patch that was taken back](../room-for-parts.md#what-we-took-back) also slowed the growth of clients' leeway, and this leaves that alone.
Any fix changes the seed's course, so we also switched the rule on for only its calm second. The checkpoint was then 228 ms old.

**Test.** `TestAFewSlowCommitsDelayASmallClustersPushesOnlyByDegrees`.
