# Checking every promise from outside

**The problem.** Many fixes landed at once, each judged by its author's tests. So somebody who wrote none of them listed the 89 things that the
documents and Harborline's brief promised at `3b47792`, and `fc15b43` was held to that list. A promise that was reworded since counts as it was.
The first thirteen are those of [the guarantees](../docs/guarantees.md), and the others are numbered only for this page.

**The method.** A harness that was written apart from the product ran every node as its own process, and recorded what clients sent and got back. It works out
what was committed from the writers' records, and compares every change, checkpoint, snapshot, audit and read with that. It is not part of the project.
With one write taken out of the record on purpose, feeds, a snapshot, an audit and reads were all reported wrong.

| Runs | Commits | Faults | Changes read | Checkpoints | Audits |
|---|---|---|---|---|---|
| 50 scenarios, once, with 32 cores to themselves; the figures are of the 20 with a full record | 721,972 | 305 | 4,747,368 | 639,064 | 1,679 |
| Mutual TLS, each client with the least role that would do, and a writer that attacks the others | 21,370 | 28 | 200,264 | 37,908 | 195 |
| 24 stores with kills and old and wiped disks, and 14 stores with lost racks | 37,648 | 35 | 432,053 | 125,817 | 487 |
| An old disk from before or amid moves, with the departed store given up and a witness paused | 22,134 | 11 | 224,028 | 38,675 | 252 |
| Two disks of stores, or of control, copied together and put back in turn | 19,715 | 18 | 261,631 | 61,850 | 330 |
| Flipped bits in a store's tables or in control's database | 8,700 | 12 | 25,243 | 24,497 | 0 |
| Every file system filled at once, and file systems frozen for 13 s | 18,705 | 7 | 159,229 | 67,596 | 181 |
| Clocks that leap a month, either way | 9,154 | 7 | 123,879 | 68,061 | 181 |
| Restarts of all nodes, all stores or all of control, under TiKV's Go client and `client/kv`, each opened once | 15,616 | 40 | 133,048 | 23,089 | 121 |
| PostgreSQL, OpenSearch and Kafka sinks, killed and frozen while nodes and the destinations crashed | 55,639 | 160 | 117,181 | 24,586 | 0 |

All but the first row ran on a machine with two to five times more work than cores.

- **The attacker** had its own certificate, and got answers to 7,380 commits, rollbacks, resolutions and prewrites of others' primaries and secondaries. All its 1,364 commits of a primary were refused,
  and nothing was torn. Of 2,022 forbidden calls, none was served.
- **A monitor** read 756 pages during a fight over one key, with no fault. It was told of the hot key, and never saw its name or value. An admin saw the name.
- **Restores:** 54 feeds were open across nine, with a capture node awake, paused or cut off from control. Each ended, got no checkpoint once the restored stores served, and had its last position refused.
- **PostgreSQL** closed 96 periods without a gap, through new columns, new tables, a wider decimal and resends. Its 903 bills, 1,706 states and 696 readings of the live tables equalled the writers' record.
- **OpenSearch** went through the same edits but the widening. In 39,600 readings no document went back or differed from the record, and none of the 30,000 that had a checkpoint to compare with was older.
- **Kafka** had 30,516 changes once each and in order, under 1,888 right checkpoints. It had one topic, no edits and no Debezium.
- **Damage:** all nine stores ended, and retired their data when restarted. The three control nodes retired nothing in 12 s, so those bits may have missed their records. They were then wiped.

## Verdicts

**No record had a lost commit or a wrong answer.** Of the 50 scenarios 46 passed. The other four are overloads.

| Verdict | Promises |
|---|---|
| **Broken in these runs** (3) | 10, recovery; the time in 12; 45, calm after an overload. See below |
| **Broken in a case that a test marked as a known bug shows** (7). Each test was run, and failed | 8, resuming from any position; 16, nothing confirmed is lost, where a restored copy has control's address; 40, times to live; 41, a writer tears only its own transaction, without certificates (1 and 2 then fall too); 44, a full store serves small writers; 47, no client delays others at the oracle; 73, a new column is filled in, under `COPY` |
| **Given up on purpose** (2), by the documents | 42: the rollback of a shed transaction succeeds with a timestamp from the future, and does nothing. 52: a control node never deletes the data that it has retired. The rest of both held |
| **Held in these runs** (61) | 1 to 7, 9, 11, 13. 14 right answers through faults, 15 old disks, 17 dead clients' locks, 18 split storms, 19 stalled consumers. 20 and 21 order, 22 digests, 23 audits, 24 filters, 26 snapshots, 27 previous values, 28 the protocol, 29 idle checkpoints, 30 shards, 31 caches, 32 crowds of readers, 33 capture's disk, 34 restores. 35 to 37 names and the horizon. 38 reads, 39 TiKV's Go client, 43 limits on size. 46 the oracle, 48 racks, 49 repair, 50 two lost disks, 53 full and stuck disks, 54 cut-off stores. 58 and 59 memory under unread replies. 62 to 64 the readers, 65 and 66 the verbs. Sinks' 67 restarts, 68 takeovers, 69 holds and 72 settings. 76 to 78 PostgreSQL, 79 Kafka, 83 OpenSearch. 84 TLS, 85 roles, 86 prefixes, 87 monitors |
| **Held by the project's own tests alone** (16) | 25 what a filtered feed waits for, 51 control with most disks lost, 55 starting in any order, 56 admin calls, 57 automatic splits and merges, 60 limits on feeds, 61 slow capture nodes, 70 misfits, 71 dead letters, 74 exact decimals, 75 a sink's memory and reports, 80 Debezium, 81 Parquet, 82 DuckDB, 88 renewal, 89 origins |

Some in the fourth row were reached only in part, such as the limits in 59 and the slow stores of 54, and rest on tests too. Those tests are the 68 that the list names and that need no outside system, and eight of the 20 that need one. All passed.

**Not checked:** Harborline's size (18), the timing of heartbeats (29), TiKV's Java and Python clients under faults, Python's reader under TLS, the web page, S3, Parquet's files under faults,
dead letters from outside, a slow reader across a restore, two damaged stores at once, and `rangefeed verify`. Nor was a store lost for good while another restarts, where ranges
[wait for an operator](../docs/runbook.md#rangefeedstoreawaited), which narrows 10 and 49. The marked tests of overloads and of a cramped capture node were not run.

## What broke

The first three rows had four stores on one core. The README's known issues have all four.

| Load | Oldest checkpoint | Allowed | Half of the capacity, 30 s later |
|---|---|---|---|
| Three times the capacity from TiKV's Go client, with retries and deadlines | **15.2 s** | 2 s | **Nothing commits** |
| The same, with the oracle paused now and then | 1.8 s | 4 s | **Nothing commits** |
| Eight times what one range takes | **2.2 s** | 2 s | Carried, after 13 s |
| 100 MB of locks, on two cores shared with six busy loops | **6.2 s** | 3 s | Not tried |

Without retries and deadlines, the surges passed narrowly, at 1.7 s, and at 1.99 s from TiKV's Go client.

The 15.2 s were probably the reader's. It shares a process with the collapsed client, and its own 20 ms timer did not fire for seven of those seconds. Neither capture node logged
a checkpoint over 2 s old. Two more runs with a reader in a process of its own collapsed too, and that reader saw 1.6 s at most. But the long wait did not come again in them, so this is not proved, and it counts as a failure.

One smaller thing was in no list. In each run that changed the columns, two or three queries of PostgreSQL's two functions failed with SQLSTATE 42P13, "return type mismatch", where
[the page](../docs/sinks/postgres.md#closing-an-hour) promised 40001. None gave a wrong answer, but a caller that retries only 40001 would give up. PostgreSQL raises that while it plans the query, before anything of the sink's runs, so the page now says so.

## Where the check was wrong

These showed in trial runs at `2f29c45`, which are not counted above.

- It wanted one of two Kafka sinks to end within 25 s while the broker was down. It now counts only from the broker's return.
- It set the stores alone back by seconds, so they retired their data, as documented, and no feed could be judged. Those three restores now go back 150 ms, and the six with control up to 1.8 s.
- It first damaged stores that had no tables yet. It now waits for one.

## The check before

At `a3507d1`, 44 of the 50 scenarios passed, and no record had a lost commit or a wrong answer either. All six failures were overloads, with checkpoints up to 5.2 s old, and 7.9 s for the largest transactions.
One of them outlasted its cause without TiKV's client, because of [a smaller window for the stores' calls](bugs/clients-took-gigabytes-past-the-door.md), which was undone. Two runs of `verify` failed on starved cores,
[perhaps through its own proxies](bugs/verifys-own-writer-cut-the-nodes-off.md). Eleven promises had tests marked as known bugs, and OpenSearch and monitors were not checked.

## Later commits

The runs with TLS, with the departed store, with restarts and with power cuts were repeated at `06e6091`, for 50 s each with new seeds, and passed with 44,708 more commits. Nothing else here covers a later commit.
