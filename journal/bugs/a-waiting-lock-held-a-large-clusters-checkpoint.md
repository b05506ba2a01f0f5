# A waiting lock held a large cluster's checkpoint

**Symptom.** At the pace of 400 stores, the simulation's calm checkpoint was sometimes over the 300 ms that it may be. Seed 306 of `TestAmongManyStores` showed 325 ms.

**Causes.** Among 400 stores no lock was pushed before it was 300 ms old, because sparse fences miss most locks and so cannot tell how long they usually live. A two-phase transaction that waited for a hot key held the checkpoint for all that time.
More rarely, five or six commits that had queued for one key were the only sample of a period, and their median raised the age to 600 ms.

**Fix.** A lock that has outlived a whole gap between two fences has not been missed, so it is pushed at the usual age, or at half of that floor if that is later. Fewer than 16 lives can only double a large cluster's age.
Neither rule changes anything in a cluster of up to 160 stores.

We ran only the seeds that have a siege, and took the greatest age of each one's calm second.

| Build | Stores | Sieges | Over 300 ms | Median | 99th percentile | Greatest |
|---|---|---|---|---|---|---|
| Before | 400 | 247 | 8 | 122 | 315 | 332 |
| The first rule | 400 | 935 | 2 | 123 | 251 | 329 |
| Both rules | 400 | 935 | 0 | 124 | 250 | 272 |
| Unchanged by either | 29 and 100 | 620 | 0 | 104 | 161 | 239 |

**Not chosen.** A lower floor for all locks would push those that sparse fences miss, which once overloaded 400 real stores. The second rule for every size is [the patch that was taken back](../room-for-parts.md#what-we-took-back), and small clusters do not need it.

**Not measured.** A real cluster of that size makes more pushes now, for two-phase locks that live between 150 and 300 ms. The ration of calls is the same.

**Tests.** `TestALargeClusterPushesALockSoonerOnceItHasOutlivedAGapBetweenFences` and `TestAFewSlowCommitsRaiseALargeClustersAgeOnlyByDegrees`.
