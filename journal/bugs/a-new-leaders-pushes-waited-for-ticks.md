# A new leader's calls of pushes each waited for a tick

**Symptom.** On crowded cores, `TestANewLeaderIsNotHeldByLocksFromBelowTheHorizon` held the checkpoint for up to 3.4 s, where 2 are promised.

**Cause.** We logged every tick, call and answer. A new leader holds the checkpoint until each of its 95,000 locks has had an answer, which takes twelve calls, one after another.
After each answer the next call waited for a tick, and that came only after the store had begun to remove the 8,192 locks that the answer had decided. So a call of about 100 ms was followed by a pause of 40 to 250.
In one run the first call also timed out, and its locks then waited for their turn in the rotation.

**Fix.** When a call is answered and a full one is waiting, that is sent at once. A lock whose first push by a new leader fails joins those that are far behind, and is pushed again within a few ticks.

| Five cores, each with three busy processes, and two clusters of each kind at the same time | The checkpoint's greatest age, in eight runs | Median | Over 2 s |
|---|---|---|---|
| Before | 1.3 to 3.4 s | 1.7 s | 2 |
| After | 1.2 to 2.15 s | 1.4 s | 1 |

**Cost.** Full calls are outside the ration. There is still one call at a time to each store, and one that fails is not followed until the next tick.

**Tests.** `TestAFullCallDoesNotWaitForATick` and `TestInheritedLocksDoNotWaitForARotationBecauseTheirFirstCallFailed`. The test on real processes is unchanged.

**Left.** It can still fail on so crowded a machine. In the run that did, fourteen calls followed each other without a pause, and took 160 ms each.
In two of the failures before the fix, the range changed leader twice, and the second leader had to begin again; that is as it was. We saw the call that timed out only once, and do not know what kept it.
