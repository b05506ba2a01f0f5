# Repair insisted on a broken link

**Found by** a tester of the core.

**Symptom.** Of five stores, one is lost and the link between two others is broken. Some ranges stay on two replicas until the link is mended, though another store could take each.

**Cause.** Repair chose the nearest copyset, whatever the links. After each failure the store that the leader could not reach had a learner, which made it the nearest again.

**Fix.** Control takes a link for broken once a store has suspected a peer for ten seconds while both are up. It calls off the moves that need that link, and repair and balance choose copysets without one.
If there is none, the range first gets a leader that reaches the new store.

**Cost.** Such a repair begins ten seconds late. Two stores that share no range are avoided as a pair for five minutes, even if their link is mended sooner.

**Tests.** `TestRepairGoesRoundABrokenLink` and `TestALinkIsBrokenOnlyAfterALastingSilence` in `internal/control/placement`.
