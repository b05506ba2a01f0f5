# Checking every promise from outside

**The problem.** Many fixes landed at once, each judged by its author's tests. So somebody who wrote none of them listed the 89 things that the
documents and Harborline's brief promised at `3b47792`, and `ed2ce34` and then `0dc1fa5` were held to that list. A promise that was reworded since counts as it was.
The first thirteen are those of [the guarantees](../docs/guarantees.md), and the others are numbered only for this page.

**The method.** A harness that was written apart from the product ran every node as its own process, and recorded what clients sent and got back. It works out
what was committed from the writers' records, and compares every change, checkpoint, snapshot, audit, read and sink with that. It is not part of the project.
In an earlier check, with one write taken out of the record on purpose, the bills, states, periods, files, manifests, topics and indexes were all reported wrong.

## The check of groups, zones and the log of decisions

**At `2ef985bd`, no record had a lost commit or a wrong answer. Two of the eleven runs missed a limit on time.** Nothing here covers a later commit.

**The method.** Somebody who wrote none of the product extended a recorder and checker whose rules share no code with it. Go, Java, Python and HTTP writers used both commit protocols on skewed keys.
Readers used plain HTTP and Go, with one capture node or two. The workers of two groups were processes in Go, Java and Python, which wrote down each event with the times before and after the call that gave it.
A second owner is a call that began after a later owner had its assignment, and still gave an event. A gap is a change that a slot's owner skipped, although no earlier owner had acknowledged it.
Three workers of a PostgreSQL sink took orders to reload, and each closed period was compared with the writers' record twice. A power cut stopped a node's own ext4 without flushing it.

| At `2ef985bd` | Count |
|---|---|
| Commits | 186,284: 172,690 sequenced and 6,604 in two phases from Go, 3,348 from Java and 3,642 from Python. HTTP had 1,095 more successes |
| Faults of nodes | 106: 17 kills and restarts, 15 pauses, 30 cuts, 15 failures of a zone, 14 old, empty or copied disks, 7 power cuts, 3 wrong clocks, 2 slow disks, 2 drains and 1 SIGTERM |
| Beside those | 369 kills, stops, pauses and cuts of workers, 84 orders to switch the log, 36 changes of oracle, 9,079 stalls, 521 splits, merges, moves and transfers, and an upgrade from `c8955f36` |
| Compared | 1.6 million events of feeds, 336,000 changes of groups under 820 assignments, 77,000 reads, 288 audits and 44 closed periods |

**What was late.** Two runs at a time shared four cores with the whole test suite. With no fault, the checkpoint was once 2.3 s old, where promise 12 allows 2 s, as [the known issues](../docs/known-issues.md#the-checkpoint-is-late) warn.
Ten seconds into two failures of a zone, 40% and 62% of the blind two-phase writes still failed. In one of them Java committed nothing, and in the other a group stood still. Both kinds of run had passed on earlier commits, one at a time. Crowding is the likely cause, but that is not proven.

**Before that,** 39 runs on earlier commits had 1.4 million commits, 776 faults of nodes and no wrong answer. They also had TLS with TiKV's own client, forced horizons, zones whose disks were emptied, and a load above the peak.
They found that [a silent store cost each range a wait](bugs/a-silent-store-cost-each-range-a-wait.md) in Java and Python. One run failed because the recorder's Java program gave up connecting amid a fault.

**The checker can fail.** It rejected 34 doctored records of 34, among them a gap, a reordering and a second owner. It also caught a build whose join dropped one change in 3,000, and whose Go worker ignored its lease.
At `2ef985bd`, the step that doctors the record crashed after seven, and after that run's real record had been judged.

**A wrong guess.** The first runs with the log on tested next to nothing. Steady two-phase writers kept the join at the stores' frontier, so it joined 0 and 28 changes. With those writers in spells, the last runs joined 95,000. Read that count before you trust such a run.

**Not checked:** restores and so the first half of promise 13, hostile writers, full disks, the other sinks, reloads that change or mend anything, Flink, groups under TLS, and clusters of over six stores.

## The check of sequenced commits

**The method.** The recorder and checker of [the check before](#the-check-after-the-fixes-for-broken-links) got nine kinds of writer, with 30 to 50% of their writes on twelve keys.
They were `kv.DB` with sequenced, two-phase and blind commits, `kv.Open` and TiKV's own Go client with inserts, Python, Java, `POST /v1/txn`, and a new client of [the commit call](../internal/commitcall/doc.go).
That client withholds, delays, repeats and cancels its parts, has some transactions aborted by an operator, and then asks every anchor for the outcome. A third of `kv.DB`'s commits had a short deadline, and resolved any lost answer.
HTTP callers hung up early, and sent their ids again, at once and later. The checker also requires that parts agree, that an id has one answer, that conditions and inserts hold just before the commit,
that every 409 has a cause, that `GET /v1/kv` is current, and that no lock is left. The last five runs also restored a backup that was taken during a flood of blind writes.

**The faults** were aimed at the oracle and at the leaders of the hot keys. Those were killed, frozen or cut off, singly, together and with a rack. Anchors' ranges were split, merged and transferred, also under floods of shared keys and of wide transactions.
Stores restarted beside a dead peer, the horizon was forced up to the slowest reader, and writes began again after a rest.

**No transaction was torn, lost or wrongly committed, no change came below a checkpoint, and no lock was left.** Eight runs on four or seven stores had 92,490 commits, 14,368 resolved answers, 80 rounds of faults, and about 4,200 splits, merges, moves and transfers.
The checker rejected 23 doctored records of 23. It also caught both builds that had bugs planted in the recovery of parts: one tore a transaction, and the other stopped its stores.
One of the eight runs failed, since a frozen store died of SIGHUP. The shell that had started the run had exited, which does the same to a frozen `sleep`. That run's answers were right, and its fault then passed three times.

Reading the code, trying the HTTP calls with bad input and every role, and looking at the writers' waits found these faults, which are fixed:

- [A repeated id was told that it had committed](bugs/a-repeated-id-was-told-that-it-had-committed.md), although it had failed. That was the only wrong answer. The recorder missed it, since it keeps the horizon below the ids that it will repeat.
- A request with an `id` and no conditions conflicted on every key that it wrote, and took up to 24 s beside other writers. Its writes are now blind parts.
  Amid splits and merges, the HTTP writers' longest gap between commits was 5.6 and 7.2 s in two runs before that change, and 1.1 s in a third. It was 0.7 s in one run after it.
- Three stalled uploads held up another caller's `GET /v1/kv` for 14 s. Small requests now have room of their own, but large ones still wait for each other.
- A body with a byte order mark was refused.

**A flood of blind writes starved every other writer of its keys.** Transactions that had read, and two-phase ones, committed next to nothing for the 8 to 13 s of each flood. They have since been [given turns](bugs/blind-writes-starved-other-writers.md).

Power loss, old disks, wrong clocks, network delay and large clusters were not tried, and neither were faults under TLS. The machine was crowded, so promise 12's time was not judged.

## The check after the fixes for broken links

A new recorder and checker, which share no code with the project's, judged what `client/kv`, `rangefeed.writer` and `Transaction.java` were told, and what Go, Python and plain HTTP readers got in both orders.
Five runs on 5 to 21 stores had 35,683 commits of uneven keys, about 1,200 splits, merges, moves and transfers, and 38 faults. Links were cut both ways, in one direction of calls, and in one direction of packets.
They flapped, followed the oracle, and broke during drains and merges. Nodes were also killed, paused and emptied, and three times a rack's disks were destroyed after a cut of 35 s.

- **No answer was wrong.** Promises 1 to 11 and 13 held, as did previous values, snapshots, audits, gets and scans. No sample of the ranges showed two voters in one rack while three racks were alive, and a dead rack was repaired both times.
- **The checker rejected 16 doctored records of 16,** each for its own reason.
- **One cut held a reader for at most 9.2 s,** on a crowded machine.
- **A mended link can still count as a fault for some seconds.** Just after a one-way cut between the other two control nodes, a paused oracle had no successor for all 6 s of its pause, although `status` had called all three up.
  After another cut, a control node lagged for 25 s. etcd's connections waited out TCP's back-off, which [has since been fixed](bugs/a-mended-link-left-the-oracle-no-successor.md). We have repeated only the first case.
- Reading the code showed [a storm of hand-overs](bugs/a-slowly-starting-capture-node-moved-half-of-the-leaders.md).

Promise 12 was tried only with writers that die or pause. Power loss, old disks, wrong clocks, restores and certificates were not tried.
The checker's one false alarm was the Go client's documented habit of taking an empty value for none.

## The check of `b3843b7`

This check is later and smaller than [the last full one](#the-last-check). Somebody who wrote none of the code made it with a new recorder and checker, and ran it twice on four cores of a shared machine.
**No record had a lost commit or a wrong answer, and no promise that it was held to was broken.**

**The faults.** Three control nodes, five stores and three capture nodes in two shards went through 128 faults and 478 splits, merges, moves and transfers. Nodes were killed singly, by role and all together.
They were paused, isolated, cut off one way, and restarted on empty disks, and stores also on old ones. Writers died with their locks in place. All four kinds of sink were killed, or frozen and replaced, and PostgreSQL, Kafka and OpenSearch crashed.
Each run ended with a forced horizon and the restore of a stopped cluster. The earlier harness added 73 power cuts over 44,940 more commits, and 103,704 requests from writers that keep no rule, and it found nothing wrong either.

| What the record was held to | How much of it was checked |
|---|---|
| Commits are kept, aborts never appear, no update is lost, reads see their snapshot, and timestamps follow real time | TiKV's Go client, `client/kv` and `rangefeed.writer` made 18,259 commits, 30,236 reads and 1,677 scans |
| In both orders the feed is complete, ordered and filtered, with final checkpoints and right digests, previous values, snapshots and audits. It resumes exactly, and recovers unaided | Readers over HTTP, Go and Python got 540,181 changes, 314,270 checkpoints, 315 snapshots and 514 audits, and those over HTTP resumed 375 times |
| The horizon never falls or passes a hold unless it is forced, and only what lies below it is refused | The horizon was within a second of an idle consumer's hold in 409 of 647 readings, and 1,223 requests were refused |
| A restored cluster accepts only positions that it holds, and a stale copy of a sink ends | All 18 positions got the right answer. All 12 sinks exited with 4 after the restore, and all 36 stale copies with 1 |
| PostgreSQL's tables, bills and past states are exact, and its periods close without a gap | It closed 78 periods, and gave 154 bills |
| Kafka and Parquet have each change once, under right checkpoints and manifests. OpenSearch never goes back or trails its checkpoint | The first two each had 43,974 changes, and the third was read 233 times |

In each run the record was then spoiled in 23 ways, and the checker reported every one. A transaction of unknown outcome was settled by a key of its own in the store, and only its timestamp was taken from the feed.
The checker raised one false alarm, in the first run. The horizon had been forced past the start of an open period, so the PostgreSQL sink named that period and exited with 1, [as it should](../docs/sinks/postgres.md#what-a-closed-period-vouches-for). The checker was corrected before the second run, in which the case did not arise.

**What was not checked.** These runs say nothing of certificates and roles, Java, overloads and limits, wrong clocks, lost racks, full or hanging disks, copies of running clusters, upgrades, or Harborline's scale.
Nor do they cover dead letters, edits of the tables file, Debezium's envelope, S3, DuckDB's macros, or restores of a destination. The checkpoint's age was judged only under the writers that keep no rule. The [known issues](../README.md#known-issues) were not tried, and still count against their promises.

**What the documents have weakened since `f9a35a2`.** The table of promises in the guarantees is unchanged, but these things around it are narrower:

- TiKV's Python client could write, and [is now refused](../docs/writing.md). So are the Java client's own scans and deletes, a reverse scan without a bound from Go, and a reply of over 192 MiB.
- A live transaction now aborts if a timeline begins while it still has keys to lock. A crowded store also refuses one whose primary's range does not answer.
- Copies of a running cluster could be taken in any order, and now come up only if control's is the last, by half a second at most. Two more cases of a transaction that is open across a restore [cannot be detected](../internal/timeline/doc.go), and one of them can commit in part.
- A consumer's name now belongs to one sink or one set of keys.
- Adding partitions to a topic now stops the Kafka sink, PostgreSQL refuses a foreign key between its tables with `--dead-letter`, and OpenSearch refuses more values.
- Recovery has new exceptions: three control nodes that restart while two are cut off from each other, one directory from a history that was given up, and a store whose disk has no byte left.
- The known issues have grown. Among the new ones, a Kafka sink can repeat its last commit or miss a loss if the brokers lose records, and a flood of reads can have writers shed.

## The last check

`0dc1fa5` was checked on an idle machine with 32 cores. Each run was made once, on two to eight cores of its own. **No record had a lost commit or a wrong answer.**
Of the 50 scenarios 48 passed, of 39 further runs 38, and one of the two runs of `verify`. Nothing here covers a later commit.

A run of the 50 scenarios at `70204f1`, by the code's author, also gave 48. The same two failed, which are the surges from TiKV's Go client with retries and with a change of oracle, and no answer was wrong.

| Runs with a full record | Commits | Faults | Changes read | Checkpoints | Audits |
|---|---|---|---|---|---|
| 20 of the 50 scenarios | 760,283 | 304 | 4,595,081 | 665,763 | 1,719 |
| 5 of the sinks, two of them with TLS, and one with the destinations' disks full or frozen | 113,466 | 1,049 | 473,809 | 106,080 | 0 |
| 3 with mutual TLS, through kills, old disks, partitions and changes of authority | 66,270 | 107 | 809,753 | 222,648 | 749 |
| 2 with 15 and 24 stores | 43,630 | 123 | 461,702 | 154,135 | 743 |
| 3 with full, frozen and failing disks | 52,094 | 31 | 526,443 | 144,727 | 724 |
| 1 under TiKV's Java and Python clients and `client/kv` | 30,337 | 43 | 366,838 | 79,014 | 339 |
| 7 others, with operators' procedures and mistakes, lost stores and dead ranges | 90,415 | 271 | 810,352 | 332,535 | 1,217 |

`verify` ran with its defaults and with nine stores, and made 39,471 more commits.

- **Sinks.** PostgreSQL closed 210 periods, and gave 2,509 right bills. All 197 stale copies exited with code 1. Parquet's directory lost power 28 times, and had each of 17,606 changes once.
- **Sinks across restores.** 200 destinations of all four kinds went through 24 restores while their partitions ran, were frozen or were killed. None whose partitions all ended well had a lost change. None in PostgreSQL or Kafka, and no answer of DuckDB's, had two histories or half of a transaction.
- **Late requests.** A proxy held one in 25 for up to 1.5 s, among 2,278 deletions of consumers and their acknowledgements, feeds and reports. None had a late effect. On the nodes of `70204f1` the same trial fails within seconds.
- **Control's old disks.** The latest served again in six rounds of six, and also after the old ones had run with clocks that were ahead, or had outgrown the stores' memory.

| Verdict at `0dc1fa5` | Promises |
|---|---|
| **Broken in these runs** (5) | 10, recovery; the time in 12; 45, calm after an overload; 49, repair of a lost store; 51, control refuses to serve on old disks, and serves again on the latest |
| **Kept only in part** (1) | 69, a sink on another history exits before it writes. In OpenSearch, a partition that has lost nothing goes on beside one that has. The rest of it held |
| **Broken in a case that a test marked as a known bug shows** (8). This check did not run those tests | 8, resuming from any position; 16, nothing confirmed is lost, where a restored copy has control's address or all of control's disks are set back; 21, key order goes on without a quorum; 29 and 66, naming a range whose stores are all down; 40, times to live; 41, a writer tears only its own transaction, without certificates (1 and 2 then fall too); 44, a full store serves small writers |
| **Held** (75) | 1 to 7, 9, 11, 13 to 15, 17 to 20, 22 to 28, 30 to 39, 42, 43, 46 to 48, 50, 52 to 65, 67, 68 and 70 to 89. [The earlier verdicts](#verdicts) name them, but for 68, a stale copy of a sink exits with 1 |

What the earlier verdicts say was reached only in part, or not checked, is so here too. Slow stores (54) and bad certificates (88) rest on the earlier trials. Any known issue counts against its promise.

| What broke | How |
|---|---|
| 10, 12 and 45 | A surge from TiKV's Go client with retries, with all stores on one core, held the checkpoint for **4.7 s,** where 2 are allowed. That is its worst yet: it was 3.6 s at `ed2ce34` and 2.2 s at `70204f1`. The earlier load was not carried 30 s afterwards. Five alternating runs of each, made later by the code's author, showed no loss: `70204f1` went over 2 s in four, with at most 3.4, and `0dc1fa5` in two, with at most 2.6. None of the ten calmed |
| 10 and 45 | Nor was it after the same surge with the oracle paused. The checkpoint was 3.3 s old, where 4 are allowed |
| 12 | In `verify` with nine stores on eight cores it was **4.3 s** old, or 3.5 without what the machine took, where 3 are allowed |
| 49 | A store that was lost while another restarted [waited for an operator](bugs/a-lost-store-was-not-replaced-while-another-restarted.md) in all six rounds. That run counts as passed, since it expects the wait |
| 10 and 51 | A store that had joined control's old disks [stopped the latest for good](bugs/a-store-that-joined-old-disks-condemned-the-latest.md). This is the one further run that failed |
| 51 | Old disks that had [outgrown the stores' memory](bugs/old-control-disks-outgrew-the-stores-memory.md) admitted no store, but went on answering, without a consumer that was made after the copy |
| 69 | Of 36 OpenSearch indexes with two partitions, 8 ended with documents of two histories, and in 6 one partition ended with code 0. The other exited with 4, so no time was complete |

### The last trials

These ran on four cores, from `70204f1` to `b4588cf`. They found the two cases of control's old disks above, and a third, in which their clocks were ahead, which [is fixed](bugs/a-timestamp-from-old-disks-condemned-the-latest.md).
They also showed that OpenSearch [wrote before it found a lost document](bugs/opensearch-wrote-before-it-found-a-lost-document.md). After that fix, 22 sinks with one partition had lost a change, and none of them wrote. In all, 508 destinations were taken through restores.

**The two wrong rows of [an earlier trial](#where-the-harness-was-wrong) were reproduced as the harness's error.** Some commits were recorded as of unknown outcome while their true outcomes were kept aside, and the horizon was forced while no capture node ran.
In three such runs the old rule reported wrong rows, and in one for exactly two keys, which the new rule passed. Under the true outcomes, all three records had no violation. The first record is gone, so this explains it and does not prove it.
Later, another tester's checker judged two runs in which the horizon was forced about a dozen times, amid kills and pauses. It held 2,763 feeds and snapshots, 620 scans and 361 audits to its record of 3,370 commits, and found no wrong row.

The new rule took 135 transactions for committed, and each truly was. It caught all 95 faults that were planted in the record that it passed: lost commits, torn and aborted transactions in snapshots, and changes that feeds skipped.
It still raised false alarms in the other two runs, since a delete or an empty value tells no transaction apart. In one of those it added no report for one of 47 planted faults, perhaps because it stops at a feed's first error.
The harness's other repairs were reviewed too. A change that was planted in an added table was missed by no check of PostgreSQL, Parquet or Kafka.

The harness was mended once more: it now puts control's latest disks back whenever the stores refuse the old ones. One trial failed because it was given partitions with separate snapshots, which its check of Parquet cannot judge. It passed with one snapshot for both.

## The check of `ed2ce34`

The rest of this page is about that commit and earlier ones.

| Runs | Commits | Faults | Changes read | Checkpoints | Audits |
|---|---|---|---|---|---|
| 50 scenarios; the figures are of the 20 with a full record | 750,402 | 308 | 4,689,530 | 571,260 | 1,537 |
| All four kinds of sink, killed and frozen while nodes and the destinations crashed. Of four runs one had TLS, and two had dead letters, an added table and resends | 99,347 | 851 | 413,857 | 80,054 | 0 |
| Mutual TLS, with kills, old disks and partitions | 58,177 | 68 | 559,586 | 129,671 | 415 |
| 24 stores, with kills and old and wiped disks | 31,150 | 32 | 313,318 | 47,921 | 193 |
| The same faults on five stores, under TiKV's Java and Python clients and `client/kv` | 30,964 | 41 | 363,269 | 97,284 | 318 |
| File systems filled, or frozen for 13 s: one, or all at once. In one of two runs, power cuts while they were full | 32,136 | 15 | 341,628 | 77,659 | 404 |
| Faults of the system: too few open files, files too large, failed file systems, power cuts during starts, two processes on one directory | 17,157 | 15 | 146,384 | 32,909 | 198 |
| Directories swapped or copied, and single files short or old | 19,171 | 13 | 163,052 | 38,873 | 125 |
| Wrong roles, peers and shards, and directories deleted or overwritten under running nodes | 7,321 | 8 | 100,632 | 113,789 | 386 |
| Procedures and faults at once: rolling restarts, old disks, drains, new addresses, racks, shards and authorities, and a forced horizon | 18,715 | 179 | 320,287 | 104,340 | 510 |
| A store lost while another of the same range restarts | 13,805 | 5 | 129,039 | 19,170 | 75 |
| An operator's calls, through kills and pauses | 19,391 | 31 | 83,838 | 6,198 | 0 |
| Feeds in key order, while ranges had no quorum and capture nodes restarted | 11,487 | 37 | 102,591 | 8,829 | 0 |

Each ran once, with two to six cores of its own. Some other work was still on the machine at the lowest priority, above all as the overloads began.
`rangefeed verify` ran twice, on eight cores each, with 38,648 more commits.

- **PostgreSQL** closed 153 periods without a gap, through a new table, a new column and a wider decimal, and in one run with the database set back by seconds. Its 1,919 bills, 1,889 states and 1,114 readings of the live tables equalled the writers' record. Each of 29 dead letters was a real misfit.
- **Parquet,** in a directory and on a fake S3, had each of 83,961 changes once, under 627 right manifests. DuckDB's macros gave 278 answers, all right, and were refused 57 times, mostly for misfits.
- **Kafka** had 36,866 changes once each and in order, and replayed 15 letters. The sums of 2,174 checkpoints were right, and so was the topic's state at the offsets of 700 that vouched for it.
- **OpenSearch** ended equal to the record. In 9,581 readings no document went back or differed from it, and in 9,073 none was older than the checkpoint.
- **Stale copies:** 154 sinks were frozen, replaced and woken. All but [one](#what-broke) exited with code 1.
- **Misfits:** 36 stopped a sink, in its snapshot or its stream. Each time the error and `status` named the key, and none of 144 restarts got past it.
- **A second partition** with other keys, another count or another cluster was refused by each kind of sink.
- **TLS:** certificates lasted 30 s and were renewed every 8. In one run the authority was changed six times instead, and no withdrawn certificate was served. Of 7,979 forbidden calls 4,475 were refused, and the rest got no answer or a 503.
- **Limits:** one consumer got exactly 512 names, 1,024 feeds and 128 across shards, and another was still served. Each role of node served beside 4,500 silent connections, and closed them all.
- **A monitor** got 7,420 replies during a fight over one key. It was told of a hot key 383 times, and never saw its name or a value.
- **An operator** made 272 calls on ranges. The node's next list, if it gave one, bore out each of the 175 that got 200, and each of the 93 that got 409 had asked for something impossible.
- **Frozen capture nodes:** with four of five frozen, the fifth's checkpoint was at most 103 ms old, and the stores' live heaps stayed under 100 MiB.
- **TiKV's clients:** the 1,237 commits that Java's was told of, and Python's 2,321, were all in the feeds. They are not counted in the table.
- **Slow readers:** 48 feeds were stalled across four restores. The 13 whose positions the stores had lost all ended, and had those refused. The others went on or could resume.
- **A range without a quorum** brought a heartbeat each second, which named it, while a feed of other ranges was at most 28 ms old.

## Verdicts

**No record had a lost commit or a wrong answer.** Of the 50 scenarios 47 passed, of 26 further runs 24, and one of the two runs of `verify`. Four of the six failures are overloads.

| Verdict | Promises |
|---|---|
| **Broken in these runs** (6) | 10, recovery; the time in 12; 45, calm after an overload; 49, repair of a lost store; 51, control serves again once its disks are back; 68, a stale copy of a sink exits with 1. See below |
| **Broken in a case that a test marked as a known bug shows** (8). This check did not run those tests | 8, resuming from any position; 16, nothing confirmed is lost, where a restored copy has control's address; 21, key order goes on without a quorum; 29 and 66, heartbeats and `status` name the range, which the trials saw too; 40, times to live; 41, a writer tears only its own transaction, without certificates (1 and 2 then fall too); 44, a full store serves small writers |
| **Kept only in part, by the fix's own account** (1) | 69, a sink on another history exits before it writes: OpenSearch's [stops only when it reaches a lost change](bugs/opensearch-kept-documents-that-a-restore-had-lost.md) above its checkpoint. The rest of it held |
| **Held in these runs or the trials** (74) | 1 to 7, 9, 11, 13. 14 right answers through faults, 15 old disks, 17 dead clients' locks, 18 split storms, 19 stalled consumers. 20 order, 22 digests, 23 audits, 24 and 25 filters, 26 snapshots, 27 previous values, 28 the protocol, 30 shards, 31 caches, 32 crowds of readers, 33 capture's disk, 34 restores. 35 to 37 names and the horizon. 38 reads, 39 TiKV's clients, 42 timestamps from the future, 43 limits on size. 46 and 47 the oracle, 48 a rack is one failure, 50 two lost disks, 52 retired data, 53 full and stuck disks, 54 slow and cut-off stores, 55 starting in any order, 56 admin calls, 57 automatic splits and merges. 58 and 59 memory and connections, 60 the limits on feeds, 61 slow capture nodes. 62 to 64 the readers, 65 the verbs' input. Sinks' 67 restarts, 70 misfits, 71 dead letters, 72 settings, 73 new tables and columns, 74 exact decimals, and 75 reports and memory. 76 to 78 PostgreSQL, 79 and 80 Kafka, 81 and 82 Parquet, 83 OpenSearch. 84 TLS, 85 roles, 86 prefixes, 87 monitors, 88 renewal and withdrawal, 89 origins |

Many in the last row were reached only in part, and rest on tests too: among them the rollback of a shed transaction in 42, a control node's deletion of its retired data in 52, the ten minutes of 57, most limits of 58 and 59, `COPY` in 73, and 47, where
a known issue remains for a writer with many connections and no certificate. A sink's memory was measured only in [an earlier check](#the-checks-before). Any of the README's [known issues](../README.md#known-issues) counts against its promise, whatever this table says.

**Not checked:** Harborline's size (18), the web page, and Amazon's own S3.

## What broke

The first two rows had all stores on one core.

| Load | Oldest checkpoint | Allowed | The earlier load, afterwards |
|---|---|---|---|
| Three times the capacity from TiKV's Go client, with retries and deadlines | **3.6 s** | 2 s | **Not carried after 30 s** |
| The same, with the oracle paused now and then | 1.9 s | 4 s | **Not carried after 30 s** |
| 100 MB of locks, on two cores that were shared with six busy loops | **4.7 s** | 3 s | Not tried |
| The trial of `verify`, with nine stores, four capture nodes in two shards, control and the clients on eight cores | **5.9 s,** or 4.8 without what the machine took | 3 s | Carried |

The first and the third are worse than in the last check, where they were 1.9 and 3.1 s. They ran while the other work was ending, and were not compared side by side, so a loss cannot be ruled out. The last was 5.7, 13.8 and in a trial 37 s [before](#the-checks-before).
The surge from the harness's own client passed at 1.8 s, and the flood on one range at 1.4. With its defaults, `verify` passed on eight cores.

**Control's latest disks were condemned.** All three were set back by mistake, and control refused to serve. With the latest put back it still refused, for good. An aimed run then did the same in five of the seven rounds in which the setback was noticed.
In nine more rounds, with disks that were under a second old, it was not noticed. That [has since been fixed](bugs/a-timestamp-from-old-disks-condemned-the-latest.md).

**A stale copy of the OpenSearch sink exited with 3,** and advised a new index. It had been frozen before its first read, and its successor's acknowledgements had let the horizon pass its checkpoint. The index was right.

**A store that is lost while another restarts** is not repaired after `--repair-after`, which was 4 s. In all five rounds the checkpoint was still stopped after 15 s, and `status` named the wait.
It went on once [an operator had acted](../docs/runbook.md#rangefeedstoreawaited). It is the price of never trusting an old disk, but it breaks 49 as that was written, so it is [an open bug](bugs/a-lost-store-was-not-replaced-while-another-restarted.md).

## After the last fixes

A few small runs were made at `d3a363b`. With the latest disks back, control served in nine rounds of nine, whose old disks were 0.9 or 1.5 s old so that each setback was noticed. Three of the trials' cases passed again.
Large ranges split, and nine that were moved by hand stayed through a change of oracle.

The run that had first condemned control's disks got past that point twice, and then did not end. Control alone had been put back from a copy of another branch. It handed out timestamps, so the harness
never brought the latest disks back, while the stores refused to work with it and said why. That run gave no verdict, and was not repeated.

Later commits are covered only by [the last check](#the-last-check) and [that of `b3843b7`](#the-check-of-b3843b7).

## The trials

Before that, new faults were tried on four cores, at commits from `125220b` to `e01bc32`. The 25 runs with a full record had 328,724 commits and over 3,000 faults. The trials found these bugs, of which the first two gave wrong answers:

| Bug | Its case, afterwards |
|---|---|
| [OpenSearch kept documents that a restore had lost](bugs/opensearch-kept-documents-that-a-restore-had-lost.md) | Passed |
| [Two partitions wrote two histories](bugs/two-partitions-wrote-two-histories.md), after a restore or from two clusters, and DuckDB showed half of a transaction | Passed, as did 74 runs of partitions across 20 restores |
| [A reader called a restore a broken feed](bugs/a-reader-called-a-restore-a-broken-feed.md) | Passed |
| [A backup of a machine's earlier store](bugs/a-backup-of-an-earlier-store-left-the-present-one-awaited.md) stopped the checkpoint, in three runs | Passed |
| [A store whose address was borrowed](bugs/a-store-whose-address-was-borrowed-stayed-away.md) stayed away | Passed, in nine rounds |
| [A sink that waited for its destination](bugs/a-client-that-only-made-calls-missed-new-nodes.md) missed a change of shards | Passed |
| [A range without a quorum lost its name](bugs/a-dead-range-lost-its-name.md) when control restarted | Open at the time. Once, after only a capture node's restart, heartbeats named nothing either. Both have since been fixed, unless all of the range's stores are down. So has the lag, which was too short |

These held:

- **A tree of histories.** In four runs the cluster was restored 74 times, to copies of abandoned branches too, while capture nodes ran on or came from any other copy. No lost position was accepted, and none from before its copy was refused above the horizon.
- **Bad certificates,** expired, foreign, missing, or for another host or role, were given to one node or to all in 17 rounds. The cluster was well within 6 s of getting good ones.
- **A store with a slow disk** had no leader after 2.7 s. With three slow disks of six, at most two stores were marked.
- **Lasting cuts** of one node's network were passed in about 4 s or less in all 15 kinds, [that from every capture node](bugs/a-store-that-no-capture-node-heard-kept-its-leaders.md) too.
- **PostgreSQL's bills** stayed right while the horizon was forced up to the sink's checkpoint 21 times.

One run stopped on the open bug of a lost store: it was wiped before it had joined at a new address. A lone control node that was founded by mistake at a peer's address answered callers that name no cluster, as any other cluster would.

**Scans of collected garbage,** in the trials before `6612ecf`, did not hold the checkpoint. One range had two or three million rows, which were deleted and collected, while other data kept the store from compacting for their sake. Each scan crossed them all, forwards or backwards, and returned nothing.
All nodes and the client shared the cores, and no write failed. Scans got much quicker as the collection went on, so Pebble must have compacted much of the garbage by itself.

| Cores | When | One scan alone | Scans at once | Oldest checkpoint | Slowest write |
|---|---|---|---|---|---|
| 4 | After the collection | 29 to 47 ms | 16 to 256 | 258 ms | 298 ms |
| 2 | After it | 124 to 227 ms | 16 to 256 | 724 ms | 1,064 ms |
| 2 | During it | 2 s | 64 | 151 ms | 131 ms |

## Where the harness was wrong

Each of these failed a trial, and the harness was mended before the check. Those changes were [reviewed later](#the-last-trials).

- It stopped a draining store when `status` showed no replica, although a range had no leader to say so. It now waits as `store drain` does.
- It expected an added table from the moment of the edit, while a stale copy with the old file was still free to go on. It now expects it from that copy's exit.
- It took a transaction of unknown outcome for aborted if no feed had it, even after a forced horizon. It now accepts the transaction's unique value in a snapshot too, and holds all else to that.
  One run had reported two keys' rows as wrong, beside two such transactions and just after a forced horizon. **That this was the cause is likely, but not proven,** since the record was not kept. The same seed then passed, with no such transaction in a snapshot.
- It once tried to put back a copy that it had never made.

The two repairs of the check before were reviewed. A writer that looks a store's address up again judges nothing less, and TiKV's Java client and `client/kv` also went on through 27 swaps. TiKV's Python client had committed nothing in the last 12 s of that run.
The other repair was weaker than it could be: it skipped positions at or above one reader's checkpoint, and minded only a 409. Now every position that was received before the copy must be accepted, and that passed.

## The checks before

None of these had a lost commit or a wrong answer. In each, the two surges from TiKV's Go client failed.

| At | Scenarios passed | Commits | What else failed |
|---|---|---|---|
| `ef37087` | 47 | 841,527 | 100 MB of locks on starved cores, at 3.1 s |
| `6612ecf` | 44 | 671,903 | The same; a surge and a flood on one range, at 2.7 and 2.8 s; `verify` with nine stores, at 13.8 s; and the loss of a rack, in three of five rounds, because [a split had left a move half done](bugs/a-split-left-a-move-out-of-a-shared-rack-half-done.md) |
| `2440adb` | 48 | 928,936 | `verify` with nine stores, at 5.7 s, and at 37 s in a trial on four cores of a busy machine |
| `fc15b43` | 46 | 721,972 | A flood on one range, at 2.2 s, and 100 MB of locks, at 6.2 s. A reader inside a collapsed client's process went 15.2 s without a checkpoint |
| `a3507d1` | 44 | | Four more overloads, at up to 7.9 s. One outlasted its cause because of [a smaller window for the stores' calls](bugs/clients-took-gigabytes-past-the-door.md), which was undone. Two runs of `verify`, [perhaps through its own proxies](bugs/verifys-own-writer-cut-the-nodes-off.md) |

Their trials found [two control nodes on each other's directories](bugs/two-control-nodes-on-each-others-directories.md), [a store whose copy had joined](bugs/a-store-whose-copy-had-joined-waited-for-ever.md),
[moves by hand under a new oracle](bugs/a-new-oracle-undid-moves-by-hand.md), [sizes that a split had guessed](bugs/a-restart-kept-the-sizes-that-a-split-had-guessed.md) and [a range that left its place](bugs/a-range-that-was-placed-by-hand-left-early.md). They also showed this, which was not repeated:

- A sink's memory peaked at 149 to 282 MiB for one transaction of 450 MB.
- A writer with its own certificate made 7,380 calls on others' locks, and tore nothing. Clocks leapt a month either way, and fourteen stores lost racks.
- Bits were flipped on two stores of one range at once. In four of five rounds nothing was lost. In the fifth, neither could start, [so each retired its data](../docs/operating.md#free-the-space-of-retired-data), and the checkpoint stopped.
- A peer's backup in place of a store's disk stopped the checkpoint in one of four rounds, as a store that is lost while another restarts does.
- With a `--max-range-size` of 4 MiB, emptied ranges did not merge. They must be under a 32nd of it together, and a store reports a size only once it has changed by 256 KiB. That has since been [fixed](bugs/small-emptied-ranges-did-not-merge.md).
