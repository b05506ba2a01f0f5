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
| The core, with odd keys, large transactions and random reads | `b49c201` | 58 | 0 | 0 | 1 |
| Clients and connectors, with odd names, settings and edits | `b49c201` | 52 | 0 | 3 | 5 |
| The operator's tools, with odd environments and firewalls | `b49c201` | 55 | 0 | 5 | 6 |
| The core, with blocked logs, lossy links and the last mends of control | `8288b74` | 63 | 0 | 2 | 2 |
| Clients and connectors, with chains of restores and other releases of the outside systems | `8288b74` | 63 | 0 | 4 | 2 |
| The operator's tools, with partial archives, and full and slow disks | `8288b74` | 63 | 0 | 5 | 2 |

The testers of the core and of the operator's tools both found [one of these](bugs/a-forced-gc-stopped-collection.md). Those of the core recorded about 160,000 commits under faults, and held every feed, snapshot, scan and audit to that record. None was wrong.
At `561c312`, about 50,000 more commits under faults, 141 random sequences of the sinks' procedures and 680 random steps of an operator gave no wrong answer either.
At `b49c201`, nor did 65,800 more commits, 17,000 random reads and 110 steps of an operator. Two of that hunt's finds in the sinks were wrong bills, after a restore and after partitions had begun with different files.
At `8288b74`, nor did 61,381 more commits, 54,372 feeds, scans and audits, and about 100 restores from partial archives. Two testers found [the same bug](bugs/ready-vouched-for-a-store-without-its-raft-log.md), so that hunt made 16 finds.
Three of them were wrong bills after discards and a restore, and one was a silent loss on Kafka 3.9. **So the testers have not run out of finds,** though the last four hunts found none of rank 1.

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
| Disks and readers, after the third hunts | 30 | 3 | 0 |
| Kafka and OpenSearch, after the third hunts | 32 | 2 | 1, and a part of the other |
| The sinks' shared code and PostgreSQL, after the third hunts | 30 | 4 | A part of one |
| Writers and the oracle's lead, after the third hunts | 32 | 0 | 0 |
| Control, after the third hunts | 29 | 4 | 0 |
| Wrong MTUs, proxies and forgotten connections | 31 | 8 | 0 |
| Sinks' names, refused backups and renewals | 26 | 0 | 0 |
| The sums of a table's values, and locks from below the horizon | 17 | 2 | 1 |
| Control, after the fourth hunts | 34 | 2 | 0 |
| The sinks' shared code and PostgreSQL, after the fourth hunts | 30 | 3 | 1 |
| OpenSearch's witnesses and pipelines, and stalled uploads | 36 | 1 | 0 |
| Full followers, deleted tables and the clients, after the fourth hunts | 29 | 3 | 2, and the third is [a cost](bugs/a-late-check-made-a-large-write-begin-again.md) |
| Kafka's witnesses | 26 | 3 | 1 |
| Full stores, and an oracle with a slow disk | 27 | 4 | 1 |

## Leads of the writers and the feed that were not bugs

- **Rollbacks that are given up.** That takes three seconds without a leader, which is longer than an election. With two of a range's stores killed under 6,500 transactions, the checkpoint moved a second after their return, and the locks that we looked for were gone.
- **Readers with `before` and `--disk 8MiB`** had once not caught up a minute after a load. We could not repeat that. Under faults and with values of up to 4 MiB, all of 206 feeds ended, and were right.
  Three readers that began 685 MiB behind took 33 s, and without `before` they took 18 s for 830 MiB. So it was probably [the cramped capture node](bugs/a-cramped-capture-node-keeps-its-readers-waiting.md).
- **The Python reader's pause of 14 s behind a proxy** fits three bad connections in a row, since it waits for 2, 4 and 8 s so that a stuck cluster is not flooded. Under repeated cuts and pauses its longest pause was 10 s, and it missed nothing.
- **An HTTP feed waits while two shards are cut off from each other,** with heartbeats, because one node must merge it. [The API's page](../docs/deploy.md#size-control-and-capture) now says so.

## Leads

These come from reading, or were seen once. Nobody has shown them.

- **Sinks.** If a sink dies between a discard's commit and its line in the log, and the database is lost before its next start, that line is missing.
  Behind PgBouncer in transaction mode, which is not supported, the sink dies and leaves `rangefeed.writing` on for other programs.
- **Destinations.** In one Parquet storm of five, on a very crowded machine, a sink's process ended with no message. The code has no such exit, and another storm did not repeat it.
  In two storms OpenSearch did not turn green after all three of its nodes were killed. `8288b74` came through eight such kills under a slightly different script, so the sink's witnesses are not ruled out.
  A pipeline that converts `ts` to a number stalls an index of several shards. The check of a sibling's shards does not look again during a promotion.
  A foreign transactional producer with keys like Debezium's may have a Kafka topic refused at every start. No storm has been finished on several brokers of Kafka 3.9.
- **Writers.** `TestOurDistantWriterGoesOnAfterTheStoresHaveRestarted` failed once on a very crowded machine, because its first distant commit outlived its time to live and was rolled back. That commit takes 0.6 s, and did so in 30 more runs. The cause of the stall is unknown.
- **The feed.** With `--memory 32MiB` and large values, five requests outlasted a minute. A capture node that lags without a gap of a second may keep its readers.
- **Control and disks.** A waiting audit may still fail if each control node misses some store. Moves for balance, and merges, fail now and then beside a broken link.
  Nobody has tried sinks after a forced `gc`, or certificates on a disk that hangs. Sparse pushes in an overload might make a sound range pass for silent.
  A file of values that is missing ends a store by a panic of Pebble's, and not by our message. A control node whose `etcd` directory is replaced by a copy of itself still shows as up.
  Fast writes can overrun a reserve of 30 MB and end a follower, probably because a store looks at its room only when it reports. With four stores, of which one loops and one is dead, too few may remain for any repair.
  With syncs of 300 ms on every store, `status` calls ranges leaderless while commits succeed. `kv put` says that no control node answers while control awaits `clock confirm`.
  A control node of this build joins those of `8288b74`, and `status` then shows the stores that are refused as down.
