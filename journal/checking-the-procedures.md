# Checking the procedures and the new sinks from outside

**The problem.** [The earlier checks](checking-the-promises.md) held the feed and both commit protocols to a record of what clients sent and got.
Upgrades, restores, switchovers, recoveries, the new sinks and shared scans had been judged only by tests of their own.

**The result.** The check found one wrong answer, in shared scans, and two ways in which a consumer never caught up. All three are fixed.

## The method

A harness that shares no code with the project's checker runs every node as its own process. It is not part of the project, and a model that wrote none of the product made it.
Sequenced, blind, two-phase, stock TiKV and HTTP writers share uneven keys with a writer that loses and repeats its parts, while ranges split, merge and move.
The truth is what the writers were told. A transaction with no answer counts, whole, if any reader saw any of it.
A restored or promoted cluster owes its parent's truth up to the time that the command printed, and then its own.

The faults are aimed at the oracle, the leaders of the hot keys, and the procedure under way. Nodes are killed and frozen. Single links are cut both ways, in one direction of calls, or in one direction of packets.
Most commands are killed one to three times, and then run again as their pages say.

## The promises

| Source | Promise | How it is tried |
|---|---|---|
| [Guarantees](../docs/guarantees.md) | 1 to 8: complete, nothing else, identical duplicates, ordered, checkpoints that are complete, final and increasing, and exact resumes | Go, Python and plain HTTP readers in both orders, through 37 kinds of fault. Java and Python write too |
| | 9: refusal, never gaps | Forced horizons, also amid snapshots, and positions from before a backup |
| | 10 and 11: it recovers, and timestamps follow real time | Every reader passes the present within a minute of the cluster's being ready. Every commit is above all that were acknowledged before it was sent |
| | 12: no writer holds the feed | Only that no node stops, and that dead and frozen writers do not stop the feed. Its time is not judged |
| | 13: one history | Positions from another cluster, and from both sides of each restore and promotion |
| | A rack is one failure | Every sample of the ranges spans three racks. A rack's disks are destroyed after a long cut |
| | Digests, audits, filters, previous values, reads and snapshot isolation | Each is compared with the truth |
| [The commit call](../internal/commitcall/doc.go) | Parts agree, both protocols share keys, a lost answer can be resolved, and no lock is left | Every anchor is asked for the outcome. HTTP ids and conditions are checked too |
| [Failures](../docs/guarantees.md#what-each-failure-does) | A store can restart beside a dead peer | Two stores crash in turn, and the feed must go on before a third returns |
| [Runbook](../docs/runbook.md) | What `ee6a5eae` stored opens whole, and its readers carry on | Its cluster is stopped or killed under load, and nodes are killed in their first start |
| | A rolling upgrade can go back, and finalizing waits for every node | Permits amid cuts, from a build that poses as cluster version 1. The oracle dies during `finalize`. Old binaries must then refuse the directories |
| [Backups](../docs/online-backup.md) | A restore is exact to any time. Consumers carry on after accepting the loss, or are refused | To a consumer's checkpoint, and then from the restored cluster into a third. The log's two partitions are killed and frozen |
| [Standby](../docs/standby.md) | A planned switchover loses nothing, and only one cluster commits | Twice in a row, with writers on both clusters, a store that does not hear of the demotion, and an undoing that races with the promotion |
| | A forced promotion declares its loss | One partition of the log trails, and the old primary lives on |
| [Recovery](../docs/recovery.md) | No gap is hidden, other ranges lose nothing, and rebuilding control loses no commit | Two stores are lost while the third is behind. Then all of control's disks are lost |
| [Snapshots](../docs/snapshots.md) | Each live key comes as one row, before its changes | Up to nine readers of two to seven partitions, at equal and different timestamps and speeds, read 40 MB. Two such groups run beside two backups and audits |
| [Webhook](../docs/sinks/webhook.md) | Every change in order, signed, and a repeat is identical | The endpoint fails, hangs up and limits sizes. This sink also runs through the upgrades, restores and promotions |
| [Iceberg](../docs/sinks/iceberg.md) | Each snapshot is the store at its checkpoint | ClickHouse reads the tables during the faults and at the end |
| [Avro](../docs/sinks/kafka.md) | Every change exactly once | Confluent's client reads the topics. The broker is killed |
| [Masks](../docs/sinks/tables.md) | Withheld fields and rows reach no destination | All three sinks. They are killed, frozen and cut off, and follow a switchover |

**The checks can fail.** After each clean run, the checker must reject doctored copies of the record, each for its own reason. Among them are a missing or repeated row or change, a refusal that became an answer,
a loss that was declared too narrowly, a commit on a closed cluster, and a withheld field that was sent.

**Not tried:** power loss, old disks, wrong clocks, TLS, large clusters, backups on S3, and the PostgreSQL, OpenSearch and Parquet sinks. The Java client only wrote.
The procedures were read by the Go client and plain HTTP. The machine was crowded, so loads were 10 to 100 commits a second, and no time was judged but promise 10's minute.

## What it found

1. [A shared scan repeated rows after a split.](bugs/a-shared-scan-repeated-rows-after-a-split.md) That was a wrong answer, and the first run showed it in 14 of 47 readers.
2. [A reader of previous values never caught up](bugs/a-reader-of-previous-values-never-caught-up.md) on a slow link.
3. [A halved webhook batch began again after each failure.](bugs/a-halved-webhook-batch-began-again.md) No check failed. We found it by asking why one step of a clean run had taken 76 s.

With those fixes, all twelve parts passed at `9a4dca65`, three at a time on four shared cores. They had 64,674 commits, 303 faults, and 1,193 splits, merges, moves and transfers.
The checker rejected 134 doctored records of 134. The two lost disks cost 86 changes, all inside the declared loss. Four of the 37 kinds of fault were left out for lack of time, and had passed at `9a27d64e`.

A run between those two had six parts at a time on the same cores, and failed. Three parts ran out of time, and a fourth showed that the first fix of the second bug was not enough. That overload was not repeated after the second fix.

Two other alarms were the harness's mistakes. It switched over before two sinks had ever connected, so their start was rightly refused. And it forbade a forced promotion after a finished undoing, which is allowed.

## A reader that was 64 seconds behind

An earlier run had failed promise 10: after a flood, one plain HTTP reader stayed 64 s behind, and no reader got much over 550 events a second. The recorder had two faults.

- **It was slow.** Its threads took one lock for each line. In a repeat, two of its readers were 4 s behind with nearly full pipes, while `curl` beside them was 0.03 s behind.
- **Its HTTP reader hung up after two heartbeats, even with changes between them.** The API says to leave a node that sends only heartbeats.
  Held to 550 events a second, that reader had not got through 21,000 changes after 90 s. With the documented rule it took 38 s, and `curl` with no limit took 0.34 s.

Both are mended, with the same limit and workload. We nearly stopped there. But the Python and Java clients count heartbeats in much the same way, and trying the first on a slow link gave the second bug above.

## After the last fixes

We repeated the whole check at 3e56d612, with 64,406 commits and 322 faults. No answer was wrong, and ten of the twelve parts passed.

- **In the switchover, one `rangefeed tail` gave up at its start,** while two control nodes were restarting in turn. It said that no capture node answered, though the nodes were up and waiting for control. [It now waits](bugs/readers-gave-up-too-soon.md).
- **The upgrade after a crash never began,** because a control node of `ee6a5eae` died while the drill had it frozen. The shell that had started the drill ended at about that time, which sends frozen processes SIGHUP. With its shell kept alive, that part passed.
