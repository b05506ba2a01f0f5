# Checking every promise from outside

**The problem.** Many fixes landed at once, each judged by its author's tests. So somebody who wrote none of them listed the 89 things that the
documents and Harborline's brief promised at `3b47792`, and `6612ecf` was held to that list. A promise that was reworded since counts as it was.
The first thirteen are those of [the guarantees](../docs/guarantees.md), and the others are numbered only for this page.

**The method.** A harness that was written apart from the product ran every node as its own process, and recorded what clients sent and got back. It works out
what was committed from the writers' records, and compares every change, checkpoint, snapshot, audit, read and sink with that. It is not part of the project.
In an earlier check, with one write taken out of the record on purpose, the bills, states, periods, files, manifests, topics and indexes were all reported wrong.

| Runs | Commits | Faults | Changes read | Checkpoints | Audits |
|---|---|---|---|---|---|
| 50 scenarios; the figures are of the 20 with a full record | 671,903 | 305 | 5,012,500 | 613,902 | 1,374 |
| All four kinds of sink, killed and frozen while nodes and the destinations crashed; one of three runs had TLS | 86,168 | 580 | 352,847 | 46,773 | 0 |
| Mutual TLS, with kills, old disks and partitions | 61,279 | 69 | 609,121 | 182,573 | 500 |
| 24 stores, with kills and old and wiped disks | 32,007 | 38 | 314,934 | 73,985 | 259 |
| The same faults on five stores, under TiKV's Java and Python clients and `client/kv` | 28,975 | 40 | 337,161 | 81,953 | 314 |
| File systems filled, or frozen for 13 s: one, or all at once. In one of two runs, power cuts while they were full | 34,523 | 17 | 353,593 | 107,301 | 464 |
| Faults of the system: too few open files, files too large, failed file systems, power cuts during starts, two processes on one directory | 17,039 | 14 | 144,216 | 31,944 | 160 |
| Directories swapped or copied, and single files short or old | 22,542 | 14 | 208,497 | 72,821 | 348 |
| A store lost while another of the same range restarts | 16,043 | 6 | 161,664 | 16,693 | 112 |
| An operator's calls, through kills and pauses | 20,453 | 39 | 91,514 | 16,084 | 0 |
| Feeds in key order, while ranges had no quorum and capture nodes restarted | 11,383 | 40 | 111,580 | 8,262 | 0 |

Each ran once, with two to six cores of its own, but for [two in which the harness was wrong](#where-the-harness-was-wrong). Some other work was still on the machine, most of it at the lowest priority.
`rangefeed verify` ran twice, on eight cores each, with 37,967 more commits.

- **PostgreSQL** closed 160 periods without a gap, through a new column and a wider decimal. Its 2,004 bills, 2,000 states and 1,319 readings of the live tables equalled the writers' record.
  One run had dead letters. Each of the 51 that were seen was a real misfit, no bill lacked one, and the widening replayed them all.
- **Parquet,** in a directory and on a fake S3, had each of 42,839 changes once, under 549 right manifests. DuckDB's macros gave 239 answers, all right, and were refused 29 times, mostly for misfits.
- **Kafka** had 21,177 changes once each and in order, as Debezium's envelopes, through a new column. Each took back exactly the amount that a reader had.
- **OpenSearch** ended equal to the record, and in 6,036 readings no document went back or differed from it.
- **Stale copies:** 129 sinks were frozen, replaced and woken. All exited with code 1.
- **Misfits:** 36 stopped a sink, in its snapshot or its stream: too many digits, a missing field, broken JSON, a key of no pattern, or a record that the destination refused. Each time the error and `status` named the key, and none of 144 restarts got past it.
- **TLS:** certificates lasted 30 s and were renewed every 8. Of 6,219 forbidden calls 3,440 were refused, and the rest got no answer or a 503.
- **A monitor** got 5,652 replies during a fight over one key. It was told of a hot key 282 times, and never saw its name or a value.
- **An operator** made 536 calls on ranges. The node's next list, if it gave one, bore out each of the 347 that got 200, and each of the 188 that got 409 had asked for something impossible. Three stores were drained through a change of oracle, and removed only once empty and stopped.
- **Ranges** split when large or busy, and merged when emptied or quiet. An operator's boundaries stayed. So did nine ranges that were moved by hand, through a change of oracle, but they were watched for 43 s and not for ten minutes.
- **Frozen capture nodes:** with four of five frozen, the fifth's checkpoint was at most 129 ms old, and it caught up from a restart in 0.8 s. After 50 s the stores' live heaps were 94 MiB.
- **TiKV's clients:** the 995 commits that Java's was told of, and Python's 2,082, were all in the feeds. They are not counted in the table.
- **Slow readers:** 72 feeds were stalled across six restores. The 17 whose positions the stores had lost all ended, and had those refused. The others went on or could resume.
- **A range without a quorum** brought a heartbeat each second, which named it, while a feed of other ranges was at most 29 ms old.

## Verdicts

**No record had a lost commit or a wrong answer.** Of the 50 scenarios 44 passed, and one of the two runs of `verify`. Six of the seven failures are overloads, and one is the loss of a rack.

| Verdict | Promises |
|---|---|
| **Broken in these runs** (5) | 10, recovery; the time in 12; 45, calm after an overload; 48, a rack is one failure; 49, repair of a lost store, and parting again. See below |
| **Broken in a case that a test marked as a known bug shows** (6). This check did not run those tests | 8, resuming from any position; 16, nothing confirmed is lost, where a restored copy has control's address; 21, key order goes on without a quorum; 40, times to live; 41, a writer tears only its own transaction, without certificates (1 and 2 then fall too); 44, a full store serves small writers |
| **Given up on purpose** (1), by the documents | 52: a control node never deletes the data that it has retired. The rest of it held |
| **Held in these runs** (77) | 1 to 7, 9, 11, 13. 14 right answers through faults, 15 old disks, 17 dead clients' locks, 18 split storms, 19 stalled consumers. 20 order, 22 digests, 23 audits, 24 and 25 filters, 26 snapshots, 27 previous values, 28 the protocol, 29 heartbeats, 30 shards, 31 caches, 32 crowds of readers, 33 capture's disk, 34 restores. 35 to 37 names and the horizon. 38 reads, 39 TiKV's clients, 42 timestamps from the future, 43 limits on size. 46 and 47 the oracle, 50 and 51 two lost disks, 53 full and stuck disks, 54 cut-off stores, 55 starting in any order, 56 admin calls, 57 automatic splits and merges. 58 and 59 memory under unread replies, 60 the limit on feeds, 61 slow capture nodes. 62 to 64 the readers, 65 and 66 the verbs. Sinks' 67 restarts, 68 takeovers, 69 holds, 70 misfits, 71 dead letters, 72 settings, 73 new columns, 74 exact decimals, and 75 reports and memory. 76 to 78 PostgreSQL, 79 and 80 Kafka, 81 and 82 Parquet, 83 OpenSearch. 84 TLS, 85 roles, 86 prefixes, 87 monitors, 88 renewal, 89 origins |

Many in the last row were reached only in part, and rest on tests too: among them the limits in 59 and 60, the slow stores of 54, the withdrawal of a certificate in 88, the rollback of a shed transaction in 42, `COPY` in 73, and 47, where
a known issue remains for a writer with many connections and no certificate. A sink's memory was measured in [the trials](#the-trials). Any of the README's [known issues](../README.md#known-issues) counts against its promise, whatever this table says.

**Not checked:** Harborline's size (18), the web page, Amazon's own S3, dead letters in Kafka and OpenSearch, Kafka's checkpoints, OpenSearch's freshness, and added tables.

## What broke

The first four rows had all stores on one core.

| Load | Oldest checkpoint | Allowed | The earlier load, afterwards |
|---|---|---|---|
| Three times the capacity from TiKV's Go client, with retries and deadlines | 1.9 s | 2 s | **Not carried after 30 s** |
| The same, with the oracle paused now and then | 3.4 s | 4 s | **Not carried after 30 s** |
| Three times the capacity from the harness's own client | **2.7 s** | 2 s | Carried after 3 s |
| A flood on one range | **2.8 s** | 2 s | Carried after 6 s |
| 100 MB of locks, on two cores that were shared with six busy loops | **3.1 s** | 3 s | Not tried |
| 96 MB of locks in `verify`, with nine stores, four capture nodes in two shards, control and the clients on eight cores | **13.8 s,** or 8.6 without what the machine took | 3 s | Not tried |

The third to fifth had passed at `2440adb`, and the last had 5.7 s. All vary from run to run. With its defaults, `verify` passed on eight cores.

To see whether they had got worse, we then ran those three with their seeds, side by side on `1c4f103` and on the newer code, with nothing else running. The failures above stand all the same.

| Oldest checkpoint | `1c4f103` | Newer |
|---|---|---|
| The harness's own client, three runs | 1.4 to 1.8 s | 1.5 to 1.6 s |
| One range, ten and eleven runs | 1.4 to 3.2 s, median 1.9, three over 2 | 1.5 to 4.1 s, median 1.8, five over 2 |
| 100 MB of locks, one run | 2.6 s | 2.4 s |

So a flood on one range is at the limit in both, and beyond it in many runs. In the worst run of each, next to nothing committed during the flood.

**The loss of a rack stopped the checkpoint** in three of five rounds, until the rack came back 20 s later. Each time, another rack had been away just before, and repair had put two replicas of some ranges into the rack that now fell.
Those were moving apart again, and two ranges were still in joint consensus. A traced run showed why, in one of nine rounds: a split during such a move leaves its new half in joint consensus, and control left that alone until it had been unchanged for 5 s.
Meanwhile its old voters depended on one rack, although three were up. That code was the same in the checks before, which did not hit it. It [has since been fixed](bugs/a-split-left-a-move-out-of-a-shared-rack-half-done.md).

**A store that is lost while another restarts** is not repaired after `--repair-after`, which was 4 s. In five of six rounds the checkpoint was still stopped after 15 s, and `status` named the wait.
It went on once [an operator had acted](../docs/runbook.md#rangefeedstoreawaited). It is the price of never trusting an old disk, but it breaks 49 as that was written, so it is [an open bug](bugs/a-lost-store-was-not-replaced-while-another-restarted.md).

## After the last fixes

The 50 scenarios ran once more at `ef37087`, unchanged and with fresh seeds, on an idle machine. The other runs above were not repeated. **47 passed,** with 841,527 commits in the 20 full records, and none had a lost commit or a wrong answer.
The loss of racks passed, and so did the surge from the harness's own client, at 1.7 s, and the flood on one range, at 1.6. The two surges from TiKV's Go client failed as before.
So did the 100 MB of locks on starved cores, at 3.1 s. That has now failed in both checks since `1c4f103`, and passed in the one before, so a small loss cannot be ruled out.

## Where the harness was wrong

Two more runs failed. Each passed after the harness had been mended, and the figures above are of those second runs.

- A position was refused after a restore, although its timestamp was from before the copy. The refusal was right: the stores lacked five of its changes. A commit below a timestamp may still be under way, so the harness now compares with a checkpoint from before the copy.
- The run with swapped directories did not end, although its checkpoint was fresh. The harness's writer never looked a store's address up again, and two stores had swapped theirs. The second run had the same seed.

## The trials

Before that, aimed faults were tried on four cores, at commits from `1c4f103` to `cb59e05`. None lost a commit or gave a wrong answer. They found four bugs, whose cases all passed after the fixes:
[two control nodes on each other's directories](bugs/two-control-nodes-on-each-others-directories.md), [a store whose copy had joined](bugs/a-store-whose-copy-had-joined-waited-for-ever.md),
[moves by hand under a new oracle](bugs/a-new-oracle-undid-moves-by-hand.md), and [sizes that a split had guessed](bugs/a-restart-kept-the-sizes-that-a-split-had-guessed.md).

- **Single files** of a store or a control node were deleted, cut short, zeroed or set back 96 times, manifests and logs among them. The node came back every time.
- **A full disk loses nothing.** In twelve rounds five stores came back under new ids. Each had logged that every range had all of its replicas without it, which is [what a full store is meant to do](../docs/runbook.md#control-and-stores). Running out of inodes retired nothing.
- **A failed file system** once made a store retire its data, as older than a peer had seen it. The fault was to blame: a plain program's sync that raced the shutdown of ext4 succeeded and was lost in 20 of 150 tries. The harness now pauses the node first.
- **A sink's memory** peaked at 149 to 282 MiB for one transaction of 450 MB, about as for one of 200 MB.
- **Lasting cuts** of one node's network, one way or from some nodes, were passed within 4 s in 14 of 15 kinds. A store that is cut off from every capture node, and from nothing else, kept its leaders, so feeds waited until that ended. That [has been fixed](bugs/a-store-that-no-capture-node-heard-kept-its-leaders.md).
- **A peer's backup in place of a store's disk** stopped the checkpoint in one of four rounds. The copy made that peer join again, which is a restart while another store is lost, as above.
- **With a `--max-range-size` of 4 MiB,** emptied ranges did not merge. They must be under a 32nd of it together, and a store reports a size only once it has changed by 256 KiB.
- **Unexplained:** one of nine ranges that had been moved by hand was elsewhere 30 s later, with no fault. That was in one of 18 runs, at `1c4f103`.

**Scans of collected garbage** did not hold the checkpoint. One range had two or three million rows, which were deleted and collected, while other data kept the store from compacting for their sake. Each scan crossed them all, forwards or backwards, and returned nothing.
All nodes and the client shared the cores, and no write failed. Scans got much quicker as the collection went on, so Pebble must have compacted much of the garbage by itself.

| Cores | When | One scan alone | Scans at once | Oldest checkpoint | Slowest write |
|---|---|---|---|---|---|
| 4 | After the collection | 29 to 47 ms | 16 to 256 | 258 ms | 298 ms |
| 2 | After it | 124 to 227 ms | 16 to 256 | 724 ms | 1,064 ms |
| 2 | During it | 2 s | 64 | 151 ms | 131 ms |

## The checks before

**At `2440adb`,** 48 of the 50 scenarios passed, with 928,936 commits and no lost commit or wrong answer. The two surges from TiKV's Go client failed, and the other overloads passed at 1.3 to 1.7 s.
`verify` with nine stores had a checkpoint of 5.7 s, and 37 s in a trial on four cores of a busy machine. That time went in getting 96 MB to the readers of whole feeds.
Bits were flipped on two stores of one range at once, which was not repeated. In four of five rounds nothing was lost. In the fifth, neither could start, [so each retired its data](../docs/runbook.md#retired-data), and the checkpoint stopped.

**At `fc15b43`,** 46 of the 50 scenarios passed, with 721,972 commits and no lost commit or wrong answer. The same two surges failed, and in one a reader inside the collapsed client's process went 15.2 s without a checkpoint,
probably because it was starved too. A flood on one range held the checkpoint for 2.2 s, and 100 MB of locks on crowded cores for 6.2 s. That check also covered these, which held:

- A writer with its own certificate made 7,380 calls on others' locks, and tore nothing.
- Fourteen stores lost racks. An old disk came back from before or amid moves, with a witness paused. Two disks were copied together and put back in turn. Bits were flipped in control's database, though perhaps in no record.
- Clocks leapt a month, either way. 54 feeds were open across nine restores, with a capture node awake, paused or cut off.
- PostgreSQL and OpenSearch went through new tables and resends. No document was older than the checkpoint, and 1,888 of Kafka's checkpoints were right.

It found that a query can fail with SQLSTATE 42P13 while the columns change, which [the page](../docs/sinks/postgres.md#closing-an-hour) now says.

**At `a3507d1`,** 44 passed, and no record had a lost commit or a wrong answer either. All six failures were overloads, with checkpoints up to 5.2 s old, and 7.9 s for the largest transactions.
One of them outlasted its cause without TiKV's client, because of [a smaller window for the stores' calls](bugs/clients-took-gigabytes-past-the-door.md), which was undone. Two runs of `verify` failed on starved cores,
[perhaps through its own proxies](bugs/verifys-own-writer-cut-the-nodes-off.md).

Nothing here covers a commit after `6612ecf`.
