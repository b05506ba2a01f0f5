# One slow call cost thousands of locks their turn to be pushed

**Symptom.** With four busy processes on each core, `TestLocksThatTheHorizonOvertakesDoNotStopTheCheckpoint` failed: 95,000 idle locks held the checkpoint for up to 2.8 s, where 2 are promised.
We had put that down to want of CPU. But the checkpoint's age moved in steps, between about 0.9, 1.8 and 2.7 s, and one rotation of pushes takes 0.8.

**Cause.** A store takes a call of pushes for slow once it is as old as a lock must be to be pushed, which is 60 ms in an idle cluster. It then asks control whether the primaries have a new leader, and it dropped
the pushes whose turn came meanwhile, unless the call had returned by the time that control answered. Each such lock waited for a whole further rotation, and the one that did so most often held the checkpoint.

**Fix.** Those pushes now also wait for the next call to the same store, as a new leader's first pushes already did. Control is still asked, so a new leader is found as soon as before.
Pushes out of turn are still dropped, since there can be any number of them.

At first nothing limited that queue. If the primaries' lead went to and fro between two stores that did not answer, a lock joined it again each time: 370,000 pushes waited for 50,000 locks after 20 s.
A slow store's queue now takes no more once it is twice as long as the locks are many, and one call more. `TestWhatWaitsIsBoundedWhenTheLeadMovesBetweenStoresThatNeverAnswer` tests that.

| Three cores, each with four busy processes | The checkpoint's greatest age |
|---|---|
| Before | 2.6 and 2.8 s |
| After | 1.3 to 1.5 s in four runs |

**Cost.** A store that is slow to answer gets the pushes that used to be dropped, still in one call at a time.

**Tests.** `TestAHolderDoesNotLoseItsTurnToASlowCall`, in which a lock trailed by 1.56 s before and 0.9 s after, and `TestWhatWaitsForAStoreThatNeverAnswersIsBounded`. The first test is unchanged.

**Left.** To push 95,000 locks takes about a third of a core at each of two stores. With much less than a fifth, the rotation itself must get too long.
`TestANewLeaderIsNotHeldByLocksFromBelowTheHorizon` gains too, but had [causes of its own](a-new-leaders-pushes-waited-for-ticks.md). With two clusters and one busy process for each of five cores, its checkpoint got
1.3 to 2.5 s old before and 0.7 to 1.3 s after, in five runs each. With four for each core it was 1.2 to 3.4 s before and 1.2 to 2.002 s after, in six. Beside the simulation and a Kafka broker it once got 2.4 s old.
