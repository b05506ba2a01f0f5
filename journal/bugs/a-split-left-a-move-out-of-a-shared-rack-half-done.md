# A split left a move out of a shared rack half done

**Symptom.** In [the check of the promises](../checking-the-promises.md#the-checks-before), the loss of one rack of three stopped the checkpoint until that rack came back, in three of five rounds. No commit was lost.

**Cause.** Another rack had been away just before, so some ranges had two replicas in this one, and were moving apart. A split during such a move leaves its new half in joint consensus, or with a learner.
Control hurried only ranges with three voters and no learner out of a shared rack. It left the others until they had been unchanged for 5 s, and each further split began that anew.

**Fix.** A range is urgent if either its old or its new voters are on fewer racks than they could be, whatever else it has.

**Cost.** Such a move no longer gives a deposed oracle time to finish it. If both go on, one's steps are refused.

**Test.** `TestAHalfDoneMoveOutOfASharedRackDoesNotWaitForItsRangeToSettle`. The scenario that showed it passed three runs of three after the fix, with the same seed. It had not shown in earlier checks, so that alone says little.
