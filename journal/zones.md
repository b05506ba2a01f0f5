# Zones above racks

## The problem

At `c8955f36` a store had only a rack. With 50 real racks in three zones, each zone held the quorum of a quarter of all ranges, and all three replicas of 3 to 4%.
With the zone given as the rack, the loss of a zone was survived, and then control harmed the cluster: it copied the lost third into the other two zones until their disks were full, and 60 to 96% of the commits were refused.
Two limits of "a third of the stores" also failed at exactly one zone, since 400 stores are 134 + 133 + 133.

## Decisions

### When zones begin to count

Zones count only once **every** active store has one. The alternatives:

| Rule | Why not |
|---|---|
| As soon as three zones are seen | Racks are relabelled in turn. The third zone would first appear with eight stores, and be sent a replica of every range |
| Once nine stores in ten have a zone | One unlabelled store would switch a cluster of six back to racks, in silence |
| A recorded switch, which an operator throws | One more step that can be forgotten, and its default is the unsafe one |

"Every store" has the weakness that one new store without the flag would switch zones off. So control refuses such a store, and a store that restarts without the flag keeps its zone.

The label is in use at cluster version 3 too. Otherwise a store that got `--zone` in its restart for the upgrade would need a second restart.
That was not enough: the Helm chart upgrades the stores first, and the old control ignores their label. So stores also repeat their zone in their reports, and control records one that it lacks.

Relabelling keeps two stores of each misplaced copyset and adds a third. For 96 stores and 9,000 ranges in the planner's simulation, that took 7,846 moves.

### When a zone is down

A zone is down when fewer than half of its active stores are up. Its replicas then wait, unless three other zones are up.

The first sketch waited only while *no* store of the zone was up. That fails twice. If four of 134 stores survive, they are sent everything. And when the zone returns, the first store to boot makes the other 133 lost at once.
For the same reason, the stragglers of a zone that has returned get five more minutes.

`store lost --zone` is not taken as the order to repair into two zones. An operator may need it only to let a restarted store go on.

### How full repair may make a disk

No move takes a disk above 85%. That alone did not save a cluster that gives its zones as racks: with disks of 400 MB, repair stopped at an estimated 85%, the writers and the logs that are kept for dead followers took the disks to 92%, and 4,374 of 15,000 commits were refused.
Such a repair is also worth little, since each range then depends on one rack. We did not switch it off, because small clusters with three racks have always relied on it. It now stops at 60%, and the same run refused nothing, with disks at 60 to 62%.

### The two limits

Absences and slowness both pass one whole zone, or rack, plus strays of up to a tenth of the stores. Without the strays, one unrelated slow store would bring the limit back, and two stores of the slow zone would keep their leaders.

A zone that is cut off but still reaches control gave a surprise on paper: its stores suspect all their peers, and are half of every other store's witnesses. Sound stores could so be called slow, and use up the limit. A store that hears none of its peers now has no say.

The oracle leaves a zone that is slow or evacuated. Every commit waits for it, so moving only the leaders would keep the delay. Our first try asked the successor through a roll call, as for a broken link. No roll call ends in time over a round trip of 300 ms, so the oracle stayed, and the lag grew to 21 s. It now goes by the peer's own word, and the lag is back under 60 ms about 7 s after the fault (six stores, 500 commits a second).

### A pass of the planner

The planner held the directory's lock for reading. The next report then waited for it, and Go's lock makes every later reader wait behind that writer. So look-ups stood for as long as a pass took: 372 ms during a large repair at 150,000 ranges.

| Option | Verdict |
|---|---|
| Make the pass faster | Needed too, but any later change could bring the stall back |
| Release the lock between parts of a pass | Every part would have to bear a directory that changes under it |
| Copy the directory for each pass | 150,000 ranges, ten times a second |
| **A mirror that takes only the changes** | The lock is held only to copy the ranges that have changed. It costs a second set of the directory's structures on the oracle |

A pass still delays the planner's own orders. When no store had room or budget, it searched in vain for each of 67,000 ranges. It now gives up after 8 vain searches for each lost store.

`BenchmarkAPass`, with 396 stores and 150,000 ranges. Both columns are wall time on a crowded machine, so only the large ratios mean anything:

| | With unbounded searches | Now |
|---|---|---|
| All is well | 80 ms | 15 ms |
| Two racks are repaired | 150 ms | 9 ms |
| A zone is awaited | 127 ms | 12 ms |
| It is repaired in two zones | 2,948 ms | 17 ms |
| No disk has room for that | 3,747 ms | 46 ms |

### What is left: a zone that returns after a long time

Control no longer moves a returning zone's replicas. But a leader keeps only 192 MiB of log for all its followers, which is about a minute at the reference load. After that, every replica that has missed a write gets a whole snapshot: 90 TB for a zone, where four hours of changes are about 1.4 TB.
`status` counts those replicas, and does not count on their stores meanwhile.

| Option | Verdict |
|---|---|
| Keep the log on disk for as long as the zone is awaited | About 10 GB a store in four hours, and no new rule of safety. But the shared log is read only at a start, so it needs an index by range, and a follower would replay every lock and split |
| Send the versions above the follower's resolved timestamp, and all locks | The least to send. It is wrong if garbage collection has since removed a deletion, after an import with old timestamps, and for markers that are not versions. It needs the simulation first |
| The same, but staged beside the old replica and checked against the leader's digest | Safe by construction, and it saves the traffic between zones. Both sides still read the whole range, so it saves little time |

None is built. The second, with the third's digest as a check in tests, looks best.

## Faults

`verify` and `bench` take a zone in six ways, and so does the simulation: killed, frozen, slow, cut off, unheard and deaf. The first run of `verify`, on a crowded machine with seven stores, kept every promise.
The checkpoint passed the fault after 1.1 to 2.5 s, except for the slow zone, which took 10.6 s.

### A zone of 16 of 48 stores, with the oracle

One machine with 32 cores ran everything. Offered 35,000 commits a second, it carried 26,913, and offered 50,000 only 11,204. We took the first as the peak, and ran at 70% of it, which is 18,839. Every history was clean.

| | Checkpoint's greatest age, ms | p99 commit in the first 5 s, ms | Writes resumed after, ms | Committed a second from 5 s on | p99 lag from 5 s on, ms | p99 lag while it returns, ms |
|---|---|---|---|---|---|---|
| Killed | 782 | 433 | 837 | 18,783 of 18,776 | 55 | 575 |
| Killed | 486 | 603 | 826 | 18,815 of 18,804 | 41 | 213 |
| Frozen | 1,076 | 3,709 | 4,214 | 18,964 of 18,853 | 48 | 688 |
| Frozen | 1,073 | 3,728 | 4,446 | 18,801 of 18,790 | 43 | 232 |

The p99 lag before the faults was 89 to 144 ms. It is lower during the outage only because the lost nodes leave their cores to the others, which real zones would not.
**A frozen zone misses the goal of 2 s for commits.** The checkpoint shows that the new leaders were there after a second, so the rest is in the writers. The likely cause is that their patience with a silent store grew with the bytes that it owed, up to 3.2 s. These runs are from before that was changed. Afterwards, [six runs](the-join.md#one-build-with-the-log-off-and-on) had writes resume after 0.3 to 1.4 s.
