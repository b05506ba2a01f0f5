# One control address never found the oracle

**Symptom.** After `rangefeed up`, `rangefeed kv put` failed with "wait for the oracle" if the first
control node had not won the election.

**Cause.** `pdconn` asks the oracle itself and never a node that forwards, and it knew only the addresses
that it was given. The default is one. Every earlier test had passed all three.

**Fix.** `pdconn.Open` learns the other members from the first answer.

**Tests.** Found by `TestUpServesTheDefaultAddressesKeepsItsDataAndTakesItsNodesWithIt`. Now held by
`TestCallsFollowTheOraclePastSilentNodesToOnesNotListed`.
