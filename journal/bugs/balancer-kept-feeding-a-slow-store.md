# The balancer kept passing leads to a slow store

**Symptom.** A store behind a 300 ms delay had given up all its ranges, and yet some range was without a leader at every moment, for as long as the delay lasted.

**Cause.** In the two seconds before control calls a store slow, it is simply the one with the fewest leaders, and the balancer began tasks to give it some.
Each transfer deposed a good leader. The slow store's campaign then lost to a quicker voter, and the task, finding the lead elsewhere, tried again up to 64 times.

**Fix.** A leader refuses to transfer to a peer that says it is ailing. Control cancels a task of its own whose store should no longer lead.

**Tests.** `TestATaskThatWouldGiveALeadToASlowStoreIsOutdated`.
