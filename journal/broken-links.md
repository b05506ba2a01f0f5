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
| Have the other control nodes vouch for the stores that the oracle lists as missed | Chosen too, since an empty store has no peers. Both lists ride on the hellos, and are empty while the oracle hears every store |

A store that does not suspect a peer has not always heard it: it gives a new peer up to three seconds. Repair introduces a dead store to new peers all the time, so their word would have stopped the repair again and again.
A store's word therefore counts only once it has stood for four seconds.

**Cost.** A rack that is cut off from both others, and still reaches control, is no longer emptied. Its ranges then stop at one more failure, where they used to risk their data. A store that reaches its peers and no control node is not replaced until it is drained or stopped.

**Tests.** `TestNothingGivesUpARackThatIsAlive`, `TestARepairIsRefusedOnceTheRackThatItLeavesIsBack`, `TestOnlyAPeerThatHasHadTimeToSuspectAStoreVouchesForIt`, and on real processes `TestABrokenLinkBetweenRacksMakesRepairGiveUpNeither`.

## The same link stopped every feed

With five stores, and a capture node at each end of the link, every range committed and no feed had a checkpoint until the link was mended. That happened in 5 runs of 5, while six stores went on within 8 s.
A peer stood in for the oracle only if that missed at most a third of the stores, and the oracle resigned only if it missed over half. The largest of three uneven racks always has over a third.
Reading on showed three more limits that counted stores where racks matter.

| Limit | What it stopped | Now |
|---|---|---|
| A capture node that heard half of the stores or fewer had no say | The only capture node, cut off from the largest rack | It has a say if all that it misses lie in one rack of three or more |
| At most half of the stores could be slow for being unheard | Two shards at the two ends of the link | Two whole racks may be, since every range has a voter in a third |
| Those hand-overs drew on the budget for moving leaders | By arithmetic, a rack with 50,000 of 150,000 leaders would have taken 17 minutes | They are outside it once the store has been slow for two seconds. That wait [was not enough](bugs/a-slowly-starting-capture-node-moved-half-of-the-leaders.md) for a capture node that is still connecting |

| Option for an oracle that misses some nodes | Verdict |
|---|---|
| Let a peer take the leaders from every store that the oracle misses, however many | Rejected. It moves a rack's leaders even when no feed needs that, and the oracle still could not merge or move those ranges |
| Relay reports and orders through a peer | Rejected. That is a second path for everything that control does, used only in a rare fault |
| Only pass the oracle's place on | Not enough. Each change stops timestamps for a moment, so changes must be rationed, and the feed must not wait for the ration |
| Pass it on, and have the peer stand in meanwhile | Chosen |

The place goes to a peer that has heard strictly more for four seconds: more stores, or as many and more capture nodes. That is a total order, so it cannot go round while the links stay as they are.
Links that keep changing can move it three times in two minutes at most. The counts come from the hellos. One roll call checks the successor just before the hand-over, and a try is repeated only after ten seconds.
An oracle that hears less than a peer stops balancing, since it would give leaders back to the stores that the peer takes them from.

**Tests.** `TestNoSingleLinkStopsTheFeedCostsARackOrUnsettlesTheOracle` runs the real cores through about 6,000 cases: four layouts, eight placements of capture, each place of the oracle, each link in each direction, and each again with an oracle that cannot move.
The links and the stores' obedience are modelled. `TestTheFeedGoesOnAcrossABrokenLinkBetweenUnevenRacks` and its neighbours use real processes.

## Nothing named the link

Capture called any leader that it could not hear `no_quorum`. It now asks control who leads the oldest key, about three times a second and only while that key stands still. If control has heard that leader resolve the key further, the cause is `broken_link`.
Comparing the two timestamps keeps a store that has just died from passing for a link. `status` names the pairs that have been out of touch for three seconds while both ran, grouped by rack, from reports that control already had.

A control node at one end of the link counts the far rack's ranges as leaderless. Forwarding `status` to a peer would have needed a new call between nodes. The client asks the next node instead, which it also had to learn for [a slow disk](bugs/status-stays-with-a-control-node-whose-disk-is-slow.md).

## Still open

- An oracle that hears a store and cannot dial it stays the oracle. The feed goes on, and `status` names the store, but the ranges that it leads are not split or moved.
- A capture node needs control's majority, and one that merges shards needs the other shards. No store relays for either, so [the layout](../docs/guarantees.md#what-each-failure-does) must allow for that.
- None of this has run on hundreds of stores.
