# Recovering from lost quorums

**The problem.** A range that lost two disks stopped the checkpoint for ever, and a control that lost two ended the cluster. Control's peer addresses could never change.
The only tools were `--accept-old-stores` and `--abandon-timeline`. They needed two times typed by hand, and had caused at least six bugs of their own, which `bugs/` records.
[Package salvage](../internal/control/salvage/doc.go) describes what replaced them. The options below were weighed on paper unless a test is named.

## Ranges

| Question | Options | Choice |
|---|---|---|
| Revive the range, or make a new one? | Force new members on the survivor, as TiKV does. Or give its versions to a range with a new id | A new range. The rules for old disks assume that a range's members change only through its log, and a survivor may hold keys that have since split off and still work. A new id also makes every message of the lost stores meaningless |
| One voter at first, or three? | One would serve at once, whatever the size. Three must first copy the range to a second store | Three. Moves, rejoining and placement all assume that the count of voters never changes, and new commits would rest on one disk. The price is the copy, at 128 MiB/s from each survivor, shared by two receivers |
| Must the checkpoint wait for that copy? | At first it did. Recovering 3,984 small ranges then took 29 s on three shared cores, and about 3 GiB on one survivor would have missed the target of 60 s. A faster copy only moves that limit. A leader could also serve alone until its first snapshot, but a second process on a copy of its disk could then be elected behind its back | No. The leader is elected with an empty log, so it knows that nothing was committed. Its empty voters support it as usual, and it refuses writes until its first entry commits. It ends transactions from before the loss without a write, since no store gives those another lock. With about 2,100 small ranges, in two alternating pairs of runs, the checkpoint came after 8.5 and 7.9 s in place of 16.9 and 21.6 |
| Apply the survivor's whole log? | That would save the last moments' commits | No. An entry that a later leader had replaced would become a commit that never was. A loss says that commits may be missing, and not that some may be invented |
| Keep its locks? | That would finish more transactions | No. A survivor that lags has locks whose commits lie below checkpoints that consumers have |
| Refuse earlier positions? | The old order did, so every consumer had to reload | No. A ledger cannot reload, and one lost range of 130,000 should not cost a reload of all. The consumer gets `data_lost`, and decides |
| Make the lost stores *gone*? | That state already shuts a store out | No. A restarted replica waits for a peer that is gone, so ranges with two survivors would stop. They are *lost*, and also listed in the lineage, which every node learns together with the timeline |

## Control

The rebuilt cluster takes a new id, as a restored copy does. The alternative was to keep the id and add a generation that stores sync. But TiKV's clients know only the id, so an old control that was merely cut off could have gone on giving them timestamps.
The new id needed no new fence, and already had the rule that an unknown consumer's name is refused.

A rebuild always declares a loss, though usually nothing is lost. The counts of synced writes that would prove the stores' disks to be the latest were on control's disks.
For the same reason a rebuild accepts old disks of all the stores, which is what `--accept-old-stores` did. A store from a later moment is now found by what it has seen of its peers, and not by a time that an operator types.

To replace a control node, we considered restarting the other two with a new `--peers`. But a control node that restarts while another is away stops the cluster, so the change is made while they run.

## Wrong guesses

- We first gave new ranges the time in milliseconds as their version, to be above any that was lost. The simulation and the feed were content, and every TiKV client failed: an epoch has only 30 bits for the version. Epochs rise with the timeline anyway.
- We took a range to be sound if a quorum of its voters was left. In one seed of the simulation's first thousand, two survivors had a move to two lost stores in a log, and rightly waited for ever. A plan now counts such moves.
- We also took it to be sound if its leader heard the stores of a quorum. In one seed of 4,000, that leader had been deposed unawares, and the range had since left the other store. A leader now counts only with its followers' support.
- A feed that stayed open through the recovery got `history_diverged` in place of `data_lost`. Its position's recount had begun before the loss was declared, and had waited for the new range. A recount that differs is now judged again if the timeline has ended.
- A backup whose timestamp was settled passed its final check, though it could have read a recovered range. We found that by reading the check.
- The billing sink would have stopped for good at the period of the loss, since it can have more changes than the stores' audit. It now closes a period that is marked with such a loss on its own count.
- A store first took all of its orders in one call, and one in each turn of its loop. With 4,000 ranges that call timed out, since the first ranges' snapshots made the turns slow. Orders now go in calls of 256.
- A store checked only the epoch of a replica that it was told to replace. But a range of an interrupted recovery looks lost until its other voters have heard of it. If it came to life between the last survey and the order, its commits after the declared loss could vanish, and its other voters kept a quorum. We found that by reading, and `TestARangeThatHasComeToLifeSinceItWasListedIsNotReplaced` holds the fix.

## Measured

In five recoveries of 9 to 28 small ranges, under 100 commits a second, the next checkpoint came 5.2 to 5.7 s after the confirmation. In two of about 2,100 small ranges, under 500 commits a second, it came after 7.9 and 8.5 s, and all took writes after 21 and 16 s.
All nodes shared three cores with other work. We have not measured it under the reference load.
