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

### A zone that returns

Control no longer moves a returning zone's replicas, so the only reason for a whole copy is a log that was cut. A store kept 192 MiB of log for all its followers, which is about a minute at the design load, even if it had 16 GiB of memory.
After that, every replica that had missed a write got a whole snapshot: 90 TB for a zone, where four hours of changes are about 1.4 TB. `status` counts those replicas, and does not count on their stores meanwhile.

Two changes need no new rule of safety, since a log may be cut at any applied entry:

- **Logs that were cut before go first.** The longest log used to go. A range that had been given up then grew again, to no purpose, and the whole logs became the longest in turn. So after twice the limit, nothing was left. Now the limit keeps as many whole logs as fit in it.
- **The limit grows with `--memory`,** by a quarter of all above 1 GiB. One range still gets only 192 MiB, since a longer log is no better than a snapshot. One pass frees only 48 MiB, since it visits every entry on the store's loop.

Three stores with 401 ranges took 1,000 commits a second, of two values of 3 KB, and one zone was killed for 60 s. Each row is one run on four crowded cores, which refused some commits, so only the counts mean much. Every history was clean.

| | Log on a store at the return | Ranges sent whole | Caught up after |
|---|---|---|---|
| Before, with `--memory 4GiB` | 188 MiB | 349 | 39 s |
| Cut logs go first, with 1 GiB | 166 MiB | 223 | 50 s |
| Both changes, with 4 GiB | 395 MiB | 0 | 17 s |

By proportion, a store with 16 GiB lasts for 20 minutes at the design load, and after four hours a twelfth of its ranges still have their logs, if all are equally busy. A store that restarts forgets its logs.

**No real store has run with gigabytes of log.** In a program by itself, the 3.9 GiB of such a store were 12 million entries in 1,125 logs, and took 4.2 GiB of heap. One collection then cost 4.4 s of CPU, and freeing 48 MiB cost 14 ms. That store has room for about 3.5 GiB of garbage between collections. What they do to the lag during an outage is not measured.

So an outage of hours still ends in a copy of most replicas. That takes 45 minutes for 675 GB at full pace, and six hours if commits wait throughout, since snapshots then yield down to an eighth. These would cure it:

| Option | Verdict |
|---|---|
| Keep the log on disk for as long as the zone is awaited | About 10 GB a store in four hours, and no new rule of safety. But the shared log is read only at a start, so it needs an index by range, and a follower would replay every lock and split |
| Send the versions above the follower's resolved timestamp, and all locks | The least to send. It is wrong if garbage collection has since removed a deletion, after an import with old timestamps, and for markers that are not versions. It needs the simulation first |
| The same, but staged beside the old replica and checked against the leader's digest | Safe by construction, and it saves the traffic between zones. Both sides still read the whole range, so it saves little time |

None of these is built. The second, with the third's digest as a check in tests, looks best.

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

The last runs had the log of decisions on. The machine carried all of 28,000 commits a second, and 28,512 and 35,938 of 38,000. We took the higher as the peak, and offered 25,200. Every history was clean.

| | Checkpoint's greatest age, ms | Writes resumed after, ms | Committed a second from 5 s on | p99 lag from 5 s on, ms | p99 commit before, ms | p99 commit while it returns, ms |
|---|---|---|---|---|---|---|
| Killed | 907 | 6,878 | 35,399 of 25,188 | 1,828 | 8,181 | 4,610 |
| Killed | 354 | 871 | 25,215 of 25,215 | 17 | 351 | 3,483 |
| Killed | 655 | 995 | 25,226 of 25,170 | 16 | 278 | 3,220 |
| Frozen | 445 | 1,270 | 25,234 of 25,217 | 17 | 289 | 724 |
| Frozen | 576 | 1,314 | 25,092 of 25,198 | 29 | 388 | 1,022 |
| Frozen | 549 | 869 | 25,205 of 25,184 | 22 | 305 | 620 |

The first run carried only 15,179 a second before the fault, and was working off that backlog afterwards. The first run on a fresh machine was as slow in both searches for the peak, and we do not know why.
**When a killed zone returns, one commit in a hundred takes over three seconds.** That is not explained either. The sixteen stores start and catch up on cores that are already full, but a frozen zone catches up on them too.

### A slow zone among stores that stall

On crowded cores, a zone whose links took 150 ms more kept all its leaders, and the median lag stayed at 400 ms. An echo was late only at four times the *longest* of the quicker peers' echoes, so one stall of 40 ms in ten seconds hid the zone. Shared machines stall like that all the time.

- **Comparing the shortest echoes too** passed its unit test, and failed on real processes. The shortest echo over that link was 41 to 63 ms, presumably because a store that stalls begins to time its probe late.
- **Comparing the medians too** is what we kept. The estimate moves by 4 ms for each echo, so a few stalls cannot raise it. In three runs on crowded cores, the median lag was back near its earlier value within 10 to 30 s.
