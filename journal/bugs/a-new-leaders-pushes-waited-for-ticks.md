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

**Removing locks came first.** In the run that still failed, fourteen calls followed each other without a pause, and took 160 ms each. They shared the cores with the removal of the locks that earlier answers had decided,
though a lock that is known to have rolled back holds nothing. So a leader that inherits over 8,192 holders now leaves such locks for two seconds. The cost is that they keep their room for that long.
On three cores with three busy processes each, and the old and the new side by side, the greatest age in twelve runs went from between 1.2 and 2.2 s to between 0.8 and 1.5, and its median from 1.4 to 1.1.
The test is `TestANewLeaderPushesItsLocksBeforeItRemovesThoseThatRolledBack`.

**Left.** The pushes themselves need the cores, so a machine that is crowded enough can still fail the test on real processes.
In two of the failures before the fix, the range changed leader twice, and the second leader had to begin again; that is as it was. We saw the call that timed out only once, and do not know what kept it.
