# A replaced copy of a sink said that it was too old

**Symptom.** One stale copy of about 200 exited with 3, and advised loading a new destination, where it should have exited with 1. It had stored nothing, and the destination was right.

**Cause.** It had been frozen between its claim and its first read. Its successor's acknowledgements had let the horizon pass its checkpoint, and the feed's refusal came before any look at the destination.

**Fix.** A copy connects to its destination once more before it ends for that reason.

At first only one that had been the owner did. Of 27 real copies that were frozen at each of their first requests in turn, 7 still exited with 3, all of them frozen before their claims. Now none of 22 does.

A copy that had found no progress, and was frozen while another began the destination, said that its name was another destination's, and advised releasing it. It now looks once more too.

**Tests.** `TestOlderCopyThatTheHorizonHasPassedSaysThatItWasReplaced`, `TestCopyThatTheHorizonHasPassedBeforeItsClaimSaysThatItWasReplaced` and `TestCopyThatFoundNoProgressDoesNotTakeAnotherCopyForAnotherDestination`.

**Cost.** If the destination is down just then, the exit with 3 waits for it, and so does the exit for a name that is taken.
