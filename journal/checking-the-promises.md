# Checking every promise from outside

**The problem.** Many fixes landed at once, each judged by its author's tests. So somebody who wrote none of them listed the 89 things that the
documents and Harborline's brief promised at `3b47792`, and `2440adb` was held to that list. A promise that was reworded since counts as it was.
The first thirteen are those of [the guarantees](../docs/guarantees.md), and the others are numbered only for this page.

**The method.** A harness that was written apart from the product ran every node as its own process, and recorded what clients sent and got back. It works out
what was committed from the writers' records, and compares every change, checkpoint, snapshot, audit, read and sink with that. It is not part of the project.
With one write taken out of the record on purpose, the bills, states, periods, files, manifests, topics and indexes were all reported wrong.

| Runs | Commits | Faults | Changes read | Checkpoints | Audits |
|---|---|---|---|---|---|
| 50 scenarios; the figures are of the 20 with a full record | 928,936 | 319 | 5,667,115 | 799,332 | 2,013 |
| All four kinds of sink, killed and frozen while nodes and the destinations crashed; one of three runs had TLS | 105,708 | 587 | 431,682 | 76,687 | 0 |
| Mutual TLS, with kills, old disks and partitions | 73,761 | 73 | 761,611 | 194,727 | 509 |
| 24 stores, with kills and old and wiped disks | 33,889 | 35 | 329,216 | 76,136 | 239 |
| The same faults on five stores, under TiKV's Java and Python clients and `client/kv` | 29,541 | 39 | 345,765 | 68,897 | 306 |
| File systems filled, or frozen for 13 s: one, or all at once | 19,756 | 7 | 242,100 | 84,495 | 358 |
| A store lost while another of the same range restarts | 24,421 | 7 | 249,760 | 25,303 | 195 |
| Flipped bits on two stores of one range at once | 21,180 | 5 | 322,075 | 169,357 | 645 |

Each ran once, with two to six cores of its own. `rangefeed verify` ran twice, on eight cores each, with 40,894 more commits.

- **PostgreSQL** closed 166 periods without a gap, through a new column and a wider decimal. Its 2,152 bills, 2,148 states and 1,367 readings of the live tables equalled the writers' record.
  One run had dead letters. Each of the 77 that were seen was a real misfit, no bill lacked one, and the widening replayed them all.
- **Parquet,** in a directory and on a fake S3, had each of 56,232 changes once, under 596 right manifests. DuckDB's macros gave 262 answers, all right, and were refused 36 times, mostly for misfits.
- **Kafka** had 22,343 changes once each and in order, as Debezium's envelopes, through a new column. Each took back exactly the amount that a reader had.
- **OpenSearch** ended equal to the record, and in 7,143 readings no document went back or differed from it.
- **Stale copies:** 122 sinks were frozen, replaced and woken. All exited with code 1.
- **TLS:** the certificates of the nodes, the writer and the readers, Python's too, lasted 30 s and were renewed every 8. Of 6,562 forbidden calls 3,771 were refused, and the rest, which include all from strangers, got no answer or a 503.
- **TiKV's clients:** the 1,465 commits that Java's was told of, and Python's 2,313, were all in the feeds. They are not counted in the table. Neither client had to be restarted.
- **Slow readers:** 36 feeds were stalled across three restores. The 18 whose positions the stores had lost all ended, and had those refused. The other 18 went on or could resume.
- **A range without a quorum** brought a heartbeat each second, which named it, while a feed of other ranges was at most 21 ms old.
- **Damage:** in four of five rounds the two stores were replaced and nothing was lost. In the fifth, the damage was in blocks that a start reads, on both.
  [Each then retires its data](../docs/runbook.md#retired-data), which is the loss of two disks. Two ranges stayed without a leader, and the checkpoint stopped.

## Verdicts

**No record had a lost commit or a wrong answer.** Of the 50 scenarios 48 passed, and one of the two runs of `verify`. The three failures are overloads.

| Verdict | Promises |
|---|---|
| **Broken in these runs** (4) | 10, recovery; the time in 12; 45, calm after an overload; 49, repair of a lost store. See below |
| **Broken in a case that a test marked as a known bug shows** (7). Those tests were run for the check of `fc15b43`, and not for this one | 8, resuming from any position; 16, nothing confirmed is lost, where a restored copy has control's address; 21, key order goes on without a quorum, whose test is newer; 40, times to live; 41, a writer tears only its own transaction, without certificates (1 and 2 then fall too); 44, a full store serves small writers; 73, a new column is filled in, under `COPY` |
| **Given up on purpose** (2), by the documents | 42: the rollback of a shed transaction succeeds with a timestamp from the future, and does nothing. 52: a control node never deletes the data that it has retired. The rest of both held |
| **Held in these runs** (70) | 1 to 7, 9, 11, 13. 14 right answers through faults, 15 old disks, 17 dead clients' locks, 18 split storms, 19 stalled consumers. 20 order, 22 digests, 23 audits, 24 and 25 filters, 26 snapshots, 27 previous values, 28 the protocol, 29 heartbeats, 30 shards, 31 caches, 32 crowds of readers, 33 capture's disk, 34 restores. 35 to 37 names and the horizon. 38 reads, 39 TiKV's clients, 43 limits on size. 46 and 47 the oracle, 48 racks, 50 and 51 two lost disks, 53 full and stuck disks, 54 cut-off stores, 55 starting in any order. 58 and 59 memory under unread replies, 60 the limit on feeds. 62 to 64 the readers, 65 and 66 the verbs. Sinks' 67 restarts, 68 takeovers, 69 holds, 71 dead letters, 72 settings and 74 exact decimals. 76 to 78 PostgreSQL, 79 and 80 Kafka, 81 and 82 Parquet, 83 OpenSearch. 84 TLS, 85 roles, 86 prefixes, 88 renewal, 89 origins |
| **Not reached by this check** (6), and left to the project's own tests | 56 admin calls, 57 automatic splits and merges, 61 slow capture nodes, 70 a misfit stops a sink, 75 a sink's memory and reports, 87 monitors |

Many in the fourth row were reached only in part, and rest on tests too: among them the limits in 59 and 60, the slow stores of 54, the withdrawal of a certificate in 88, and 47, where
a known issue remains for a writer with many connections and no certificate. Any of the README's [known issues](../README.md#known-issues) counts against its promise, whatever this table says.

**Not checked:** Harborline's size (18), the web page, Amazon's own S3, dead letters in Kafka and OpenSearch, Kafka's checkpoints, OpenSearch's freshness, and added tables.

## What broke

The first two rows had four stores on one core. The README's known issues have all three.

| Load | Oldest checkpoint | Allowed | Half of the capacity, 30 s later |
|---|---|---|---|
| Three times the capacity from TiKV's Go client, with retries and deadlines | 1.8 s | 2 s | **Nothing commits** |
| The same, with the oracle paused now and then | 2.03 s | 4 s | **Nothing commits** |
| 96 MB of locks in `verify`, with nine stores, four capture nodes in two shards, control and the clients on eight cores | **5.7 s,** or 4.2 without what the machine took | 3 s | Not tried |

In the last, no capture node logged an old checkpoint, and feeds of few keys waited for 1.1 s at most. The time went in getting those bytes to the readers of whole feeds.
A trial at `f660994`, with all of that on four cores of a busy machine, had **37 s,** or 11 without what the machine took. With its defaults, `verify` passed on eight cores, and in a trial on four.

The other overloads without faults passed, at 1.3 to 1.7 s, and so did 100 MB of locks on two cores that were shared with six busy loops. Those vary from run to run: see below.

**A store that is lost while another restarts** is not repaired after `--repair-after`, which was 4 s. In six of seven rounds the checkpoint was still stopped after 15 s, and `status` named the wait.
It went on once [an operator had acted](../docs/runbook.md#rangefeedstoreawaited). It is the price of never trusting an old disk, but it breaks 49 as that was written, so it is [an open bug](bugs/a-lost-store-was-not-replaced-while-another-restarted.md).

**A store under a new id.** In the run with full and frozen file systems, and in a trial at `f660994`, one of four stores ended under a new id, although no disk had been lost. Both records were right.
The nodes' logs were not kept, and in eight more runs that kept them it did not happen. But both times it was the store whose disk alone had been filled, so we filled one store's disk 58 times more, while ranges moved and merged.
It happened 14 times, and each time the store logged that every range had all of its replicas without it. That is [what a full store is meant to do](../docs/runbook.md#control-and-stores), and those records were right too.

## The checks before

**At `fc15b43`,** 46 of the 50 scenarios passed, with 721,972 commits and no lost commit or wrong answer. The two surges failed as above, and in one a reader inside the collapsed client's process went 15.2 s without a checkpoint,
probably because it was starved too. A flood on one range held the checkpoint for 2.2 s, and 100 MB of locks on crowded cores for 6.2 s. That check also covered these, which held and were not repeated:

- A writer with its own certificate made 7,380 calls on others' locks, and tore nothing. A monitor read 756 pages during a fight over one key, and never saw its name.
- Fourteen stores lost racks. An old disk came back from before or amid moves, with a witness paused. Two disks were copied together and put back in turn. Bits were flipped in control's database, though perhaps in no record.
- Clocks leapt a month, either way. 54 feeds were open across nine restores, with a capture node awake, paused or cut off.
- PostgreSQL and OpenSearch went through new tables and resends. No document was older than the checkpoint, and 1,888 of Kafka's checkpoints were right.

It found that a query can fail with SQLSTATE 42P13 while the columns change, which [the page](../docs/sinks/postgres.md#closing-an-hour) now says. That happened once in this check.

**At `a3507d1`,** 44 passed, and no record had a lost commit or a wrong answer either. All six failures were overloads, with checkpoints up to 5.2 s old, and 7.9 s for the largest transactions.
One of them outlasted its cause without TiKV's client, because of [a smaller window for the stores' calls](bugs/clients-took-gigabytes-past-the-door.md), which was undone. Two runs of `verify` failed on starved cores,
[perhaps through its own proxies](bugs/verifys-own-writer-cut-the-nodes-off.md).

Nothing here covers a commit after `2440adb`.
