# A standby cluster, and switching over to it

**Problem.** After the loss of a site, the only way back was a restore, which takes hours at 90 TB. A planned move to another cluster lost
whatever was committed during the restore, and nothing kept both clusters from taking writes. [The manual](../docs/standby.md) has the current figures.

## Following

**A standby is a restore that does not end.** It has the restore's record in control, is closed to clients in the same way, and loads with the same calls.

| Where the changes come from | |
|---|---|
| The primary's live feed | It would trail by milliseconds. But partitions arrive unevenly, so a promotion would have to drop versions above some timestamp on every range, and the clusters would need a link and each other's certificates |
| The log's files, as far as all partitions go (chosen) | It trails by the log's interval. A promotion only goes forwards, and so can be repeated. The standby also proves, all day, that the backup can be restored |

**Control keeps three timestamps.** No store holds a version above the first, which is raised before a load. Everything up to the second is loaded.
Everything up to the third has been counted again, and is settled. Sums run from the backup, so they depend only on the timestamp, and two commands can work side by side with no owner.
We had first planned for `promote` to fence the follower. But a promotion that is then refused would have left the standby with nobody following.

The price of never dropping versions is that a stretch which is half loaded must be finished. So a stretch is read before it is recorded, and a damaged file
stands in the way only of a stretch that is larger than one batch.

**Counting as it goes** keeps a promotion short, and lets the horizon move. The horizon stays below what is proven, since a repeated load below it could revive a deleted key.
A named hold would have done that with no new code, but holds lapse, and `gc --force` passes them.

**The primary's consumers** are known only from backups and from the demotion, since the log's sink has a consumer's certificate. Holds rarely go back, so the last backup's are a safe bound.
That costs up to a day of history. `demote` checks the real holds against the standby's horizon before it stops anything.

**Reading the log.** A restore reads every segment, which would be 600,000 files for a week at one a second. A standby searches the last groups for its place, and then asks for the next number.

## Demoting

The final timestamp must lie above every commit, and above every checkpoint that was handed out, even if some node has not heard of the demotion.

| Option | |
|---|---|
| Ask every store to refuse writes, and wait for their locks to end | A paused store cannot be told from a dead one, so one lost store would stop the switchover |
| Refuse clients at control only | A client that has locked its keys can commit with a timestamp of its own making. Open transactions would not learn how they had ended |
| Fix the final timestamp beforehand, and have the oracle and the stores enforce it (chosen) | It needs no answer from any store |

The demotion begins a timeline, and the final timestamp is the old timeline's ceiling, two seconds above the oracle's mark. No capture node goes beyond that in the old timeline.
The oracle cannot pass its mark without reading the record that has the demotion. Above the final timestamp it gives clients no timestamps, and stamps no sequenced commit.
So no honest commit lies above it, whatever the stores have heard. The stores treat every transaction as one of an earlier timeline, which was already a rule: it cannot lock a key, or commit its primary.
A client may also make up its timestamp, so a store, like a capture node, [commits nothing above the ceiling that it knows](bugs/an-invented-timestamp-passed-a-demotion.md).

**Feeds stand still at the final timestamp.** If they went on, a ledger that was left on the old cluster would close the next hour as empty, and its audit would agree.
We could have declared a loss from there on, but `--accept-loss` would pass that, and it would refuse the feeds that have yet to reach the end, among them the log's.
Ending them with an error would have made every sink exit, though the demotion may be undone.

## One writer

A receipt that `demote` prints and `promote` takes would show that the primary has stopped. It cannot show the primary that the receipt was never used, so there would be no safe way back.
Asking the standby fails when the standby is what has broken, and misses a second standby. So the location decides, by numbered files that are created only if absent.

The demotion records its location in control, or a second location of the same cluster could allow the undoing while the first allowed the promotion.
It also leaves a file there before it begins. Otherwise a mount that had gone, and whose directory the log's sink had made again, would look like a location in which nobody was promoted.

**The lack of a record proves nothing,** since `promote --force --offline` writes none. At first `demote --undo` then succeeded, and both clusters committed.

| Option | |
|---|---|
| Have the promoted cluster write the record once the location is back | The undoing can come first |
| Always ask the operator to confirm | A flag that is always needed is given without thought |
| Call the standby's control | It needs a link between the sites, and the other cluster's certificate |
| Ask through the location (chosen) | The undoing adds a step. Each standby reads it, shows by a write to its own control that its promotion has not begun, and then puts the step's number in its note |

The question comes before the undoing is recorded, so a refusal leaves the promotion possible. Each run asks again, since a standby may be promoted after a run that was killed.
The operator answers for a silent standby by its id, so that the others are still asked. `forget-standby` keeps the id, because pruning advises that very command for a standby that was promoted offline.
A promotion that is forced after the answer is like any other forced promotion: nothing stops the primary.
At first `promote` did not ask the other standbys, since a dead one then holds up the switchover while nothing commits. But [two standbys could then both commit](bugs/two-standbys-were-promoted.md), so it asks them too.

## What the first tests found

- **A damaged file took its neighbours with it.** A forced promotion stopped at the start of the stretch, and not at the file. The stretch is now cut just below that file.
- **A log with two partitions never reached the final timestamp.** A partitioned sink opens a feed at the present to learn the timeline, and that was refused. Tests with one partition had passed.
  The feed's present is now the final timestamp, for every caller.
- **Writers waited for their whole patience** before they said that the cluster was demoted. The Go client now fails at once, and keeps one request under way to notice an undoing.
  Its first form relied on the refused request for that. A late refusal from one control node, after another had granted that request, then stopped the writer for good.

## Switching back and forth under faults

Two clusters of three stores changed places eleven times, eight of them with three control nodes each, while writers tried both. Each round also undid a demotion.
Every command was sent kills at random moments and run again, and nodes of both clusters were killed or wiped meanwhile. The data was a few megabytes.
Every acknowledged commit was in the rows and, once, in a feed that resumed across all switchovers. No cluster committed beyond its final timestamp.

`sink backup` had once been seen to stall. It went on after each of 66 further kills, pauses and undone demotions, and had written two segments within 5.4 s.
The tests' harness killed every command after three minutes, background ones too, which in a slow run would look like a stall. It no longer does, but we do not know that this was the cause.
A later run killed or paused a random node, or the sink, 50 times under load. The log always passed a fresh timestamp within 6 s of the cluster being ready.

## Not done

Billing could wait for the standby before it closes a period, so that a forced promotion never leaves a ledger ahead of the cluster.
The follower lists all ranges for each stretch, and makes a call for each range that has changes. At 150,000 ranges it will need a cache of routes, and one call for each store.
