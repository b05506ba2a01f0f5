# What independent testers have found, part by part

We test until new testers find nothing. This table is how we know how far we are. A tester has the code, the promises and the known bugs, and shows each find on real processes.

| Rank | Meaning |
|---|---|
| 1 | Confirmed data or the cluster is lost, or an answer is silently wrong, through plain use, an ordinary fault, one slip or a documented procedure |
| 2 | The same through something rarer, and anything that stops the feed or a sink for good in ordinary use |
| 3 | Other stops, hangs, holes and broken promises |

Before these, fifteen hunts of under an hour each had made 177 finds at `f9a35a2`.

## Hunts

| Part | Code | Minutes | Rank 1 | Rank 2 | Rank 3 |
|---|---|---|---|---|---|
| The core, with 30 to 39 stores and slow links | `f9a35a2` | 37 | 0 | 2 | 4 |
| The core, with certificates and wrong clocks | After the fixes below | 27 | 0 | 1 | 2 |
| Clients and connectors, with faults of the outside systems and restores | `f9a35a2` | 55 | 0 | 4 | 2 |
| The operator's tools, with full and hanging disks | `f9a35a2`, and one find in a fix | 57 | 0 | 2 | 8 |
| The core, with links that are broken in part | `561c312` | 58 | 0 | 7 | 5 |
| Clients and connectors, with random procedures and kills | `561c312` | 54 | 0 | 1 | 2 |
| The operator's tools, with backups, restores and upgrades in a row | `561c312` | 56 | 0 | 4 | 5 |

The testers of the core and of the operator's tools both found [one of these](bugs/a-forced-gc-stopped-collection.md). Those of the core recorded about 160,000 commits under faults, and held every feed, snapshot, scan and audit to that record. None was wrong.
At `561c312`, about 50,000 more commits under faults, 141 random sequences of the sinks' procedures and 680 random steps of an operator gave no wrong answer either.

## Attacks on the fixes

Each tester read a change that somebody else had written, attacked it, checked the tests that it had altered, and mended what they found. Their finds were not ranked, and few of their mends have had a tester of their own.

| Fixes | Minutes | Finds | Of those, still open |
|---|---|---|---|
| Readers | 33 | 6 | 0 |
| Writers | 40 | 3 | 0 |
| The sinks' shared code, and PostgreSQL | 32 | 5 | 0 |
| Parquet, Kafka and OpenSearch | 31 | 3 | 0 |
| Control | 30 | 1 | 0 |
| Disks and restores | 31 | 3 | 1 |
| The smaller fixes, and those that the tester of readers had made | 27 | 4 | 1 |
| Control, after the second hunts | 30 | 4 | 0 |
| Disks and readers, after the second hunts | 30 | 2 | 0 |
| Writers, after the second hunts | 30 | 2 | 1 |
| The sinks' shared code and PostgreSQL, after the second hunts | 30 | 3 | 0 |
| Parquet, Kafka and OpenSearch, after the second hunts | 31 | 3 | 0 |
| Holds through restarts, a wrong MTU, and a dead range's writers | 22 | 1 | 0 |

## Leads

These come from reading, or were seen once. Nobody has shown them.

- **Sinks.** A partition that is left in the earlier format, with letters of no table, may be refused after a sibling has added their table and dropped another.
  Nobody has tried a pooler.
- **Destinations.** Nobody has tried Parquet's rewrite on S3, or a reader that compares a tombstone's key as bytes. In one Parquet storm of five, on a very crowded machine, a sink's process ended with no message. A `final_pipeline` that rejects the `~reached` document would probably stall commits.
- **Writers.** The Go client's memory of outcomes may outlive a restore, though stores take no client's word for one. A locked empty value beyond a page stops that page. Java and our Python writer are barely tried across a restore. Java calls a refusal of permission retryable during a prewrite.
  A fresh read that meets a lock from below the horizon can fail with "outcome is no longer known", as was seen with `--gc-ttl 5s`. The time to live that `inTurn` adds may be lost when the leader changes.
  If `nowOrZero` times out, a timeline's first timestamp can lie a second ahead, and `lapsed` may then end a living primary early. A stock Python client that connected before the refusal may be told no way forward.
  In an overload that never ends, `client/kv` [may commit less than it did](bugs/a-test-of-recovery-offered-more-than-the-stores-carried.md), perhaps because it takes slow checks for distance.
- **The feed.** A replay of a quiet prefix may starve behind others. An HTTP feed waits while two shards are cut off from each other.
  After three failures in `backfill.ask`, pings may hide a hung store from a replay for half an hour.
- **Control and disks.** A cut between a store and a control node that is not the one asked goes unseen.
  With a lasting cut between two control nodes beside other faults, one run committed only 255 transactions. A store that is cut off from all its peers, but not from control, may never be repaired. Three damaged stores may raise no alert.
  A waiting audit may still fail if each control node misses some store. Moves for balance, and merges, fail now and then beside a broken link.
  Two control nodes with a wrong MTU both ways stop timestamps until it is mended. Sparse pushes in an overload might make a sound range pass for silent.
