# A move could panic a node that had just become the oracle again

**Symptom.** Found by reading, and shown on the mover alone. A `range move` in the first 100 ms of a term ended the control node, if the range
had a voter on a store that had joined since that node was last the oracle.

**Cause.** The planner was told of the stores only at each turn of its loop, so a request met the plan of an earlier term. The check of racks then indexed past its list.

**Fix.** The mover renews the planner's knowledge whenever that is over two turns old. A report can still name a store before the roster does,
so the check of racks also treats an unknown store as one that cannot be placed.

**Cost.** None that we know of. The renewal reads only what the node has in memory.

**Tests.** `TestAMoveThatComesBeforeTheFirstTurnOfANewOracleDoesNotPanic` in `internal/control/mover`, and
`TestNoRequestPanicsOverAVoterOnAStoreThatThePlannerDoesNotKnow` in `internal/control/placement`.
