# A scatter passed a lead to a store that no longer had the range

**Symptom.** With twelve operators at work on a few keys, control kept asking stores for an invalid transfer.

**Cause.** A scatter chooses all leaders at its start. Another request then moved the range, and the goal's leader
was no longer a voter. Reading on showed a second hole: a task follows its key into a range that splits off, but
held only the parent, so two tasks could pull the child different ways.

**Fix.** Such a goal is given up, and a task reserves each range that it follows its key into.

**Test.** `TestConcurrentRequestsOnFewRangesAllTakeEffect`, whose simulated stores fail it on any invalid step.
