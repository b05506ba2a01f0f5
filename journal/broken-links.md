# One broken link

## Repair gave up a rack that was alive

Six stores stood in three racks, and the link between the oracle's rack and another was cut for 40 s. Every store stayed up. The oracle took the far rack for lost, since it went by its own hearing alone,
and gave all ten ranges two replicas in one rack. The third rack's disks were then destroyed, and about half of the ranges were gone for good. That happened in 4 runs of 4, and in 2 of 2 with only the oracle's own node cut off.

The mistake had three forms, and each now has a rule.

| A rack was given up when | The rule |
|---|---|
| The oracle did not hear its stores | A store is lost only once no node has heard it for `--repair-after` |
| Its stores were isolated from their peers, or its only store kept restarting | Such a store keeps its replicas if fewer than three racks would be left |
| It returned while a repair was copying a range | The mover checks the racks before and during the step that swaps voters, which every move, drain, merge and scatter ends in |

| Option | Verdict |
|---|---|
| Never put two replicas in one rack | Rejected. A cluster of three racks that loses one for good would stay on two replicas |
| Only pass the oracle's place to a node that hears every store | Not enough. A lone control node has no such peer, and data must not depend on a hand-over succeeding |
| Call the roll of the control nodes before each repair | Rejected. Each roll call makes both peers call every store, which is 2,000 calls at 1,000 stores, for as long as any store is down |
| Use what stores already report of their peers | Chosen. It adds no message, and works for a lone control node and for one that has never heard the store |

A store that does not suspect a peer has not always heard it: it gives a new peer up to three seconds. Repair introduces a dead store to new peers all the time, so their word would have stopped the repair again and again.
A store's word therefore counts only once it has stood for four seconds.

**Cost.** A rack that is cut off from both others, and still reaches control, is no longer emptied. Its ranges then stop at one more failure, where they used to risk their data. A store that reaches its peers and no control node is not replaced until it is drained or stopped.

**Tests.** `TestNothingGivesUpARackThatIsAlive`, `TestARepairIsRefusedOnceTheRackThatItLeavesIsBack`, `TestOnlyAPeerThatHasHadTimeToSuspectAStoreVouchesForIt`, and on real processes `TestABrokenLinkBetweenRacksMakesRepairGiveUpNeither`.
