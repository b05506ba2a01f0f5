# An oracle heard a store and could not call it

**Found by** a fault test with a firewall that admits connections in only one direction.

**Symptom.** The ranges that the store led were not split, moved or repaired until somebody stopped the oracle's node.

**Cause.** Control nodes compared only how many stores report to them.

**Fix.** After an order that got no answer, a node calls all stores, and has its peers do so. Those that answer only a peer no longer count as heard, so the oracle makes way as it does for a broken link.
It goes on calling them afterwards, or the place would return to it. An operator's request that it was carrying out ends then, and a split is repeated at the new oracle.
Our first try left that request with the old node, where it ran into its time limit.

**Cost.** The change takes about twelve seconds. While such a link lasts, each control node calls each store every two seconds.

**Test.** `TestARangeIsSplitThoughTheOracleHearsItsLeaderAndCannotCallIt`.
