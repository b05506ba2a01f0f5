# A move made one rack indispensable

**Symptom.** In `skewed`, with a wiped store and then a lost rack, the checkpoint stood for 25 s in two runs of three. Had the rack never
returned, it would have stood for good.

**Cause.** A move promoted the new replica and then removed the old one. Between the two, a move within a rack left two of four voters there. A move of
several replicas, as for a merge, swapped them in the order of their ids, and could leave two of three in one rack for the length of a snapshot. Those two could
acknowledge a commit alone. In the planner's simulation at 400 stores, 43 of 1,121 repairs and 715 of 1,238 merges passed through the first state, and 277 merges through the second.

**Options.**

| | |
|---|---|
| Remove first, then promote | The range has two voters meanwhile, and needs both. Worse |
| Joint consensus for one swap at a time, paired by rack | Safe, but every caller of `NextStep` must know racks, and a leader that leaves needs two transfers |
| **Joint consensus for all the swaps at once** | Chosen. If the old three and the new three are each on three racks, both majorities survive any one rack, so the steps need no knowledge of racks |

**Fix.** A move is now: add the learners, enter joint consensus, transfer if the leader is leaving, leave it, remove the learners. Support is counted
by both majorities too. A merge no longer follows a neighbour whose own replicas share a rack.

It deleted a mechanism. A removal used to be followed by an empty entry, and hidden from control until that was committed, because
[the others might still need the removed voter](removed-replica-left-while-its-vote-was-needed.md). An outgoing voter now becomes a learner, which still
answers requests for votes, and the entry that removes it carries the news that joint consensus has ended. Until then, a learner on a store that is down
counts as a missing replica.

**Tests.** Every step of every test in `internal/control/placement` is checked for a rack that the range has come to need, in
`TestNoRepairDrainMoveOrMergeDependsOnOneRackAt400Stores` at full size. The simulation loses a rack for good amid each kind of step (`sim/racks.go`), and demands
that the checkpoint goes on and the ranges are repaired. See also `TestARangeInJointConsensusOutlivesTheRackOfBothMovingVoters` and
`TestALeaderInJointConsensusNeedsTheSupportOfBothMajorities` in `internal/store/replica`.

On real processes, `verify --faults rack-loss,reshape --stores 6 --racks 3` does the same under load. Against the binary of `0ca3836`, with seed 111, the checkpoint
stood from the second loss until the rack was let back 30 s later.
