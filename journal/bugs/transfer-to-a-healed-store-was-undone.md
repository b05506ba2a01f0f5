# A transfer to a store that had just been healed was undone at once

**Symptom.** A store was cut off from its peers for 4 s, but not from control. After the cut an operator gave it a lead. The call answered 200,
and 50 to 250 ms later the range was led elsewhere.

**Cause.** A store that its peers suspect counts as behind, so it was marked slow, and that mark lasts 30 s. Upkeep takes every lead off a slow
store, even one that was placed by hand.

**Fix.** An operator's transfer clears the store's record. If it is still behind, it is slow again two seconds later. At first only a transfer
that named the store did so, but one that left the choice to control then picked a store that was marked a moment later.

**Test.** `TestALeadThatAnOperatorGivesToASlowStoreStaysUnlessItIsStillBehind`.
