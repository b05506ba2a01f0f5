# A move that had taken effect was answered with 409

**Symptom.** `range move` said "store 2 is down" now and then, although the replica had moved, and store 2 was neither its source nor its destination. A 409 is promised to mean that the call cannot take effect.

**Cause.** A move that takes the leader's replica also chooses the next leader. If that store went down meanwhile, another took the lead, and the task then insisted on its first choice.

**Fix.** A move does not hand the lead to a store that is down. It costs nothing: the balancer evens out leaders later.

**Test.** `TestAMoveIsDoneThoughTheStoreThatWasToLeadHasGoneDown`.
