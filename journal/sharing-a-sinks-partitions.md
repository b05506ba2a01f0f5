# Sharing a sink's partitions among workers

## The problem

A sink scaled only by `--partition I/N`, with each process placed by hand, and a standby for each. Billing with eight partitions was sixteen different command lines.

## Options

| Option | Verdict |
|---|---|
| A worker reads its group's 64 slots in one feed, and the destination stores a checkpoint for each slot | Rejected unbuilt. Every destination's progress, fence, dead letters and discards are by partition. All would have had to change, billing's too |
| One partition for each of a group's 64 slots | Rejected. One worker would hold 64 connections, and no existing destination has 64 |
| An ordinary group, in which partition I goes with slot I × 64/N | Rejected. A worker's slots are not adjacent, so the shares would be uneven. The group's hold would also pin history after the sink had gone back to fixed partitions |
| Workers stand by for any vacant partition, with no group | Rejected. Nobody would know how many workers there are, so none would give a partition up |
| **A crew: a group of N slots with no hold, whose slots are whole partitions** | Chosen |

## The design

A crew runs the groups' own code for dealing slots. A worker takes *turns* at its partitions, and a turn is the instance that a process has always been.
So no format changed, and no answer rests on the crew: the destination fences as at any start. `--standby` is the same loop, for one partition and with no crew.

**The epoch is not the fence.** We first meant to store it as the instance's start. But a worker must also take a partition back within one epoch, after a copy with `--partition` has run, and that needs a later timestamp.
A fresh timestamp orders all cases. A worker that wakes from a pause can at worst fence the rightful owner once, and both then wait for a vacancy.

**A worker yields before it stops anything.** A group's worker stops all its slots, yields, and begins again. Here that would reconnect every partition whenever one moves.
So the worker yields at once, and ends only the turns that it has lost. The next owner waits for that turn's last report.

**A copy of the destination was a new danger.** A hand-over looks like a stopped sink, and a copy that starts then looks like a restore. A worker pointed at staging would have taken some partitions for good, and no period would have closed in either database.
A worker now asks whether any partition is alive at another place, before its first claim and again after it.

**A command with `--until` has the crew yield every slot to it.** At first it simply took over, as any later copy does. In one of the first runs it never got in: workers that committed to S3 every 50 ms
created each manifest before it could, for three minutes. A takeover from a copy that is no worker can still starve like that, if the interval is shorter than a connection takes.

**Sharing is not the default.** Without `--partitions`, a second copy still takes over. The manual has always rolled out an edit that way.

## More partitions for a ledger that exists

Workers did nothing for a ledger that had begun with one partition, and a new database leaves the closed periods behind. Copying the progress to the children is easy, since hash mod N divides exactly.
In PostgreSQL only the marks needed dividing. The hard part was **a backup from before the split**. The cluster keeps discards by partition, so a restored parent would bill what a child had discarded.

| Option | Verdict |
|---|---|
| Children share their parent's origin, and each follows the orders of all its relatives | Rejected. The guards for orders that the cluster has forgotten or lost go by the partition's name, and each would have needed the family tree |
| Record the split as an order that a restored parent must repeat | Rejected. It is a second mechanism to carry through restores and switchovers |
| Mark the parents, tell the cluster, and then make the children | Rejected. A backup from between the two commits is a parent that nothing refuses |
| **The cluster takes the split for a discard that it has no order for, before the one commit** | Chosen |

Every earlier backup is then refused by the guard that was already there, with its documented way forward. It costs a restore of such a backup one flag and a look at the logs.
A command that is killed between that report and its commit has the live database refused in the same way, once.

The children get new ids, and the parents' names are released. With the names kept, a child would have inherited its parent's count of early discards, which it could never match.
Kafka was left out because a topic's partitions each have one writer, and Parquet and webhooks because their files and sequences belong to a partition. OpenSearch could follow.

## Figures

The goal was 200,000 changes a second into PostgreSQL, with closed periods and eight workers. **It is missed: workers carry what fixed partitions did.**
These are runs of `BenchmarkLedgerBacklog` with 3 million changes and eight workers, in the order 8, 16, 24, 16, 8, 16. The machine was a quiet AMD EPYC of 32 virtual cores, which also carried the cluster and PostgreSQL 15.

| Partitions | Applied, each second | With the periods closed | CPU seconds of the whole run, with its writers |
|---|---|---|---|
| 8 | 113,000 and 176,000 | 95,000 and 119,000 | 614 and 558 |
| 16 | 142,000, 142,000 and 160,000 | 121,000, 105,000 and 112,000 | 701, 753 and 715 |
| 24 | 120,000 | 90,000 | 903 |

**A wrong guess.** We expected the eight writing sessions to be the limit, and more partitions to lift it. With 16 or 24, about 20 cores were busy and each change cost more.
One likely reason, which we did not isolate, is that each lane visits every change of its time to find its own keys. So N lanes read the history N times.
The last close came 4 to 8 seconds after the last change, which is up to a third of so short a run.

A profile on a crowded machine was flat. PostgreSQL had about half of the samples, and its first function, the search for a buffer, had 7% of those. Nothing was tuned.
What to try next: fewer lanes than partitions, or a column of the history that names the lane; a longer backlog; and PostgreSQL on a machine of its own.

Among 16 partitions on a crowded machine, those of seven stopped workers were being copied again within 1.5 s.

## What the sink's record has not replaced

The plan was for the record in control to replace the code for ownership, standbys and reports, and the flags that are orders, and so to leave fewer lines and flags. That has not happened.

| | `c8955f36` | With workers, splits, receipts and reloads |
|---|---|---|
| Lines under `internal/sink`, without tests | 30,650 | 39,500 |
| Distinct flags of the seven kinds | 80 | 91 |

Only the standby's own loop has gone, into that of the workers. The record also clears the failed starts that gave another number of partitions.

- **Reports and ownership** must stay while control serves sinks of `c8955f36`, and while a new sink runs on cluster version 3, which has no records. Both are promised for this upgrade.
  Nor is much of that code an election. Most tells a restored destination from a copy, which an epoch cannot.
- **`--discard`, `--resend` and `--drop`** apply to one start. An order in the record would outlast it, and apply to a restored backup too, so each needs a rule for when it is done.
  We built none. With workers, the command with `--until 0` gives such an order once, and the workers need not be stopped for it.

## The model

`TestWorkersHandPartitionsOver` runs whole workers against control's own rules, in simulated time, through starts, stops, kills, pauses, copies that are no workers, and strangers.
It catches [ten planted bugs](planted-bugs.md#a-sinks-workers).
