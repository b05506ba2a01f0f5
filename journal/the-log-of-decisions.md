# The log of decisions

**Problem.** The checkpoint is a minimum over all leaders. On 400 stores of shared machines its lag was 888 ms at the median and 2,463 ms at p99, while nine stores in ten were within 47 ms of the newest watermark
([where-the-time-goes](where-the-time-goes.md)). A timestamp cannot be published while one slow store can still undo it. So the decision has to leave the stores.

This entry is about control's side: the replicated log, and how a sealed part uses it. [The join](the-join.md) and [guards](guards.md) have their own. [The manual](../docs/operating.md#keep-slow-stores-from-delaying-the-feed) says what an operator sees.

A first trial synced stamps on three nodes and never read them back. A review of that trial found that it tore transactions when the mode changed or disks were set back. What follows began from both.

## An epoch stamps only its own transactions

A sealed part asks whether its transaction has a stamp. "No" must stay true, though a deposed leader may still hold an unsent vote. So the oracle *bars* the transaction first.

| Option | What it takes |
|---|---|
| Log each bar | A sync before each answer. A new oracle must read 30 s of log for its bars before it may stamp anything, so every failover stops all commits until the old log has been recovered |
| **Never stamp a transaction that began in an earlier epoch** | Chosen. A bar then lives in one process's memory. The transactions that are open during a failover are dropped once |

That rule did more than I had meant it to. The epochs' logs became independent *segments*, each with one writer. So two copies differ only in length, nothing is ever truncated on a disk, and a new oracle stamps at once,
while it ends the old segment in the background. Even a deposed oracle's "no" is right, as long as the transaction's start is below a timestamp that this oracle has handed out.

Bars are kept in two generations of 15 s or 262,144 names. When one is forgotten, all starts up to its highest are barred.

## Why not etcd, or Raft

| Option | Why not |
|---|---|
| etcd | 10 MB/s through bbolt, in the same Raft log as the oracle's mark. Not timed |
| etcd/raft with a group of its own | A second leader that must sit with the oracle, a second membership, and no defence against old disks. Not built |
| **The stores' `wal` for files, and the oracle's epoch for the leader** | Chosen. It needs one stream, and two numbers for each segment in the oracle's record |

The whole unsettled log is in memory on each node, since `wal` cannot be read at random, and a question scans it. An index would cost every stamp an insertion, on the one goroutine that limits the oracle.
A scan compares eight bytes for each stamp, begins at the oldest start that is asked about, and serves all waiting questions at once.

## Old disks

No node can tell that its disk is the latest. So a process bears witness to the end of a segment only if it was running before that epoch began, or once that epoch's writer has brought it up to date. Two such witnesses, or all three nodes, are certain.

That leaves one case: a node restarts, and the oracle is lost before the node has caught up. Permits keep planned restarts out of it.

| Option | What happens |
|---|---|
| **Wait for the lost node** | Chosen in the end. Sealed parts, and so the checkpoint, wait for as long as it is down |
| Wait 5 s, and then begin a timeline | Chosen at first, and [wrong](bugs/one-lost-disk-of-control-undid-delivered-commits.md), since one old disk lies inside the fault model. If the restarted disk was in fact old, and no store had committed one of its stamps, the consumers that took that stamp are refused. Nothing is torn or silent |

## A verdict that is not sure

After a restore, the log or the stores may have lost something, so a part from an earlier timeline must ask its other anchors too. The review's rule was: commit if an anchor has, or if the log has the stamp and all anchors are still locked.
That is right if all parts get the same word from the log. They need not, since one part may have its verdict from before control was set back.

My first cure voided a part's verdict whenever another anchor asked about it. On paper, two parts then void each other's for ever. The second was this, until [two restores in a row](bugs/two-restores-could-tear-a-logged-transaction.md) broke it too:

- A logged anchor without a verdict answers "undecided". The question does not seal it.
- With an unsure verdict it confirms its leadership, and is then *willing* or *unwilling*. Any leader may commit a logged part, so a deposed one's word is worth nothing. Without the log only the voter could, which is why today's questions need no confirmation.
- It commits if another anchor has, or if all are willing. A willing part that meets an unwilling one becomes unwilling.
- A commit on the log's word is told to nobody until it is replicated.

The model in `lab/commitmodel` holds with these, through elections, two cold starts and stores that are set back.

## A bug that reading found

A node went on sending receipts to a deposed oracle until that oracle's next append came. Meanwhile the successor could bring it a batch that it had declared void, since copies pass on whatever they have.
The receipt then made that batch durable in the old oracle's eyes, which released its stamps. It was found by reading the code against the model. Neither `verify` nor my random test of the copies had.
A receipt is now made under the lock that holds the promise. `TestANodeDoesNotAcknowledgeToADeposedOracleWhatItHasTakenFromTheSuccessor` fails without that.

## Switching

The mode belongs to the transaction, as a bit in its locks. If stores simply followed the latest setting, they would disagree for some tens of milliseconds, and every transaction across two of them would be dropped.
So the setting names a start timestamp a second ahead, and the bit is a function of the start. The same mechanism suspends a log that has reached 512 MiB.

A demoted oracle used to fall silent, so that the stores would settle their votes among themselves. Logged parts cannot, so it now keeps its sessions, answers questions, and drops what it may not stamp.

## When control's disks are lost

Capture may have delivered a stamp that no store has heard. If that rolls back, its consumers must reload.

| Option | Cost |
|---|---|
| Declare it | On 400 stores some part is nearly always sealed, so I expect most rebuilds under load to refuse some consumer. Not measured |
| Capture appends every batch to a file | 10 MB/s on each capture node, outside its budget |
| **Capture keeps the batches above its frontier in memory, and saves them when the oracle falls silent or the node stops** | Chosen. Nothing is written in normal running. A capture node that is killed within a second of control loses them |

Capture must then know whose each stamp is. In mode `on` it is sent the first 64 bits of each digest, which covers the start too. A surviving disk of control is not used.

A rebuilt control counts all earlier time as settled, so it would have trimmed the offered batches at once. They are given the timestamp of the rebuild as their fence.

## What it costs the oracle

`BenchmarkSequencedCommits` has 400 simulated stores with real sessions and beats, three control processes on one disk, and six followers. Each row is three runs of 10 s, in turn, on 32 cores of an AMD EPYC.

| Offered | Log | Stamped a second | Vote to stamp, p50 | p99 | Oracle's cores | A peer's |
|---|---|---|---|---|---|---|
| 250,000 | Off | 248,900 | 34.1 to 34.8 ms | 70 to 75 ms | 4.3 to 4.6 | 0.65 to 0.69 |
| 250,000 | On | 248,900 | 38.1 to 39.2 ms | 75 to 79 ms | 4.4 to 4.6 | 0.71 to 0.76 |
| 1,000,000 | Off | 993,000 to 995,000 | 61 to 83 ms | 122 to 156 ms | 7.0 to 7.2 | 0.64 to 0.69 |
| 1,000,000 | On | 889,000 and 936,000. **The third run failed,** with a transaction that got no stamp | 232 and 137 ms | 1,352 and 692 ms | 6.7 and 7.1 | 0.9 and 0.8 |

So at the target the log adds about 4 ms and no CPU that I can measure, and a copy takes 35 to 37 MiB. The oracle's limit with the log is about 900,000 a second, which is 3.6 times the need.
I take that limit to be the tally's one goroutine: `BenchmarkTally` costs 1,250 to 1,400 ns a commit with the log, and 1,010 to 1,110 without, on a crowded machine.
These runs came before the batches were made smaller, and before the oracle's rounds were made cheaper.

## The oracle's network

That benchmark runs on loopback, and so missed the next limit. On 400 stores of separate machines, with twelve capture nodes in shadow, a part took 183 ms from its lock to its stamp, against about 100 ms with the log off.
The log's code took under 0.1 cores on each peer. But the oracle's machine sent 50 to 80 MB/s through a virtual network that a process forwards, and a dump of its goroutines had both senders to the peers waiting for room to write.
I infer that the batches queued behind one another there. That run had no timing of the log itself, so there is now `decision_log_sync_seconds`.

My first version of the capture nodes' offers had added whole names to the stream in mode `on`. I had reckoned with six nodes and a quick network. With twelve it would have doubled the oracle's traffic.

| Bytes for a commit of two parts | At first | Now |
|---|---|---|
| To each capture node, in shadow | About 13, and 18 once serials have grown | Under 8 |
| To each capture node, in mode `on` | 37 to 42 | Under 16 |
| To each control node | 37 to 42 | Under 32 |
| The log's part of the oracle's traffic, with twelve capture nodes in mode `on` (computed) | 130 MB/s | 62 MB/s |

A serial is now written as its distance from the same store's last in the batch, and the stores' messages go before capture's. That was not enough. We saw two further steps, and [later took the first](the-logs-queue.md).

| Option | Gain | The difficulty |
|---|---|---|
| The other two control nodes serve capture | The oracle sends 16 MB/s, however many capture nodes there are | A stall of either then reaches the checkpoint, unless capture can change its source without a gap |
| The stores send a part's tag with the part, and only to the shards that it touches | Halves the stream in mode `on` | It changes the join's busiest path |

## A fence with each batch, which is not in the code

Among more than 32 stores, a store learns that it may pass its stamps only from the next beat. [This patch](the-log-of-decisions-fence.patch) sends the batch's fence with every store's answers, after the log's sync, and in no further message.
An earlier trial of a similar change, together with another, took the lag of 27 stores from 24 to 11 ms at the median. I could time mine only on eight crowded cores, with the log off, 36 stores and 2,000 commits a second, twice each in turn.

| | Without | With |
|---|---|---|
| Lag, p50 and p99 | 117 and 307 ms; 48 and 110 | 65 and 200 ms; 50 and 120 |
| Peer frames for a commit | 12.6; 23.1 | 23.4; 28.1 |
| Capture's CPU for a commit | 63 µs; 104 | 97 µs; 116 |

The machine's load swamps any gain there, and the frames and capture's CPU rose in both pairs. On 400 stores the lag is hundreds of milliseconds and not a beat's 50, and capture is short of CPU.
So I left it out. Time it on a quiet machine with 48 stores before taking it.

## What has been tested

- `rangefeed verify` was clean in all eight runs with the log. One was in shadow, and three switched modes under all default faults and three restores. The others had control's faults with stalls, a backup that was restored, a lone control node, and an upgrade from `c8955f36`.
- Seventeen existing tests of rebuilds, recoveries, restores and switchovers pass with the log on. Most of them write in two phases, so they show little more than that the log does no harm.
- The copies are tested with real keepers on disks that lose what is not synced, through 12 seeds of 12 faults.
- Two tests on real processes freeze all stores between a stamp and its sync, see capture deliver the transaction, and then cut the power or delete control's disks. Without the capture nodes' offers, the second finds the delivered key missing.
