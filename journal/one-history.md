# One history

**The problem.** A sink [resumed against a restored cluster](bugs/a-sink-resumed-against-a-restored-cluster.md), and kept
an invoice that the store no longer had. A position must be refused by any cluster that does not hold everything up to it.
A restart, a failover or a power cut must never have that effect, since the cure is to reload a whole destination.

The hard case is a copy of a *running* cluster. Its disks are exactly those that a power cut at that moment would have left.
After the power cut every position ever handed out is good. After the restore, one from 10 ms later may not be. No record
on the disks can tell the two apart, unless it was made durable before each checkpoint was sent.

## Options

| | Stopped copy | Running copy | Cost |
|---|---|---|---|
| The cluster's id | Missed | Missed | None |
| Timelines as in PostgreSQL, each ending at the oracle's saved bound | Caught | Missed for up to a second, which the bound runs ahead, and for longer if the stores were copied before control | None |
| Sync each watermark to a quorum before it is sent | Caught | Caught | A round of syncs in every checkpoint's lag, a hundred syncs a second on an idle store, and a feed that stops with a slow disk |
| The position names the last commit | Caught | Missed if an earlier commit was the later to become durable, or was on a store that was copied earlier | None |
| The position holds every store's count of synced writes | Caught | Caught | About 1 KB on each checkpoint at 400 stores |
| **Timelines, and the position holds the count and digest of its feed's last seconds** | Caught | Caught | 0.7 µs and about 110 bytes a checkpoint, on a busy machine |

Only the last was built in full. The second is what remains of it under the planted bug `evidence-unchecked`, which the tests of
a running copy catch. The others were rejected on paper.

## The design

**A timeline begins only when no control process has lived through.** We first meant to begin one with each epoch of the oracle.
But every new timeline costs the capture nodes a new subscription, and each consumer that reconnects a question to the stores. A
process that heard the last oracle is proof that the cluster was not restored, so a failover costs nothing.

**Or when no replica of some range has.** [Stores can be set back alone](bugs/stores-set-back-under-a-running-control.md), by less than control's
record of their synced writes can show. We considered, on paper:

| | Why not, or why |
|---|---|
| Capture remembers each store's count of synced writes, as peers do | It misses a setback while capture is down too. And a store that is behind must retire its data, so losing 200 ms would lose everything |
| Capture compares its last seconds with the stores whenever one restarts | Each node would know only of its own checkpoint, and a position may be presented to another. It is a second mechanism for the same question |
| A timeline for every start of a store | Every capture node would subscribe to all ranges again, 400 times in a rolling restart |
| A timeline when a range has had no quorum | It also fires while a third replica is there to check the two disks |
| **A timeline when a store rejoins and no other replica of one of its ranges is alive** | It reuses everything else, costs nothing while stores run, and holds a returning store for one heartbeat of its peers |

**A position claims the oracle's mark** as its capture node last heard it. If the timeline ended at a lower one, control was set back. That is
proof, where the position's own timestamp is not.

**Settled** is how far back the evidence must reach. Control already records each store's count of synced writes, and does not let
in a disk that is behind it. So what was resolved before those counts were taken is on any set of disks that can come up with
that record. It must also have heard from every range since, or the stores that hold a change might have fallen silent before
they reported it. The oracle writes that timestamp along with its bound, and it trails the present by two to four seconds.
A position claims a settled timestamp. A cluster that never recorded as much was set back, and no store need be asked.

**The evidence is the feed's own sums.** Each checkpoint has a count and a digest anyway. The history keeps two running totals of
them, and drops the older once the newer begins at a settled timestamp. That is the whole state, so a consumer that reconnects every
second carries it along, and capture keeps nothing. A sum for the whole cluster would not do: a filtered feed runs ahead of it, no shard
has it, and it would tell a consumer about keys that it may not read. Where shards are merged, whoever merges them adds the sums.

A feed that starts without a history first counts the few seconds below its start, from capture's log. A snapshot shows the effects of
those changes, and any checkpoint claims them.

**The stores are asked only about a position that lies above what its timeline had settled when it ended.** That is one audit of
four to eight seconds of the feed's keys. It goes on when the request gives up, or one that takes longer than a client's patience would never end.

**Capture is a consumer too.** Its log's segments name their timeline, and only the settled part of an ended one is kept. Its calls to
the stores name it as well, so a node that has not heard of a restore cannot splice the new history onto the old. It no longer shows
control what it remembers. If it did, a capture directory that was not restored with the rest would stop control for good.

## What we got wrong on the way

- *The oracle's bound is where a timeline ends.* A capture node can get a watermark of the next timeline from a running store before it
  hears of that timeline, and would hand out a position beyond the end of its own. Refusing that would fail an ordinary restart. We then let
  the bound decide only where there was no evidence, and that was wrong twice: it [refused a good position](bugs/a-restart-of-control-was-taken-for-a-restore.md)
  whose evidence had been collected, and [accepted a bad one](bugs/a-snapshot-from-an-outage-survived-a-restore.md) whose evidence was too short.
  Now the bound is compared only with the mark that the position claims.
- *Settled changes are always on the stores.* They are on any disks that control admits, but it may admit none. So after a new timeline, capture
  waits for a range to answer before it serves that range's keys from its log.
- *A position above the horizon can be checked.* A sink that is down holds the horizon exactly at its position, and the evidence lies
  below. We first had the horizon step over the end of a past timeline, but an operator's `gc` could still land there.
  Now the stores keep the evidence, wherever the horizon is.
- *A position names the current timeline.* A consumer that replayed last week would then be refused after a restore to yesterday. It names the
  timeline in which its timestamp fell.

## What cannot be detected

In each of these, a cluster that was restored and one that was not look the same to the node that has to answer. [The guarantees](../internal/timeline/doc.go) list the same.
A position whose evidence is gone used to be the first, and was accepted. [It is now checked or refused](bugs/a-position-that-could-not-be-checked-was-served.md).
So is one that [two stores lost out of reach of the third](bugs/two-old-disks-began-no-timeline.md).

1. **A batch is already on its way.** Nothing can call it back, and its position is checked like any other. A node
   [begins no batch once a restored store serves](bugs/a-capture-node-that-was-cut-off-served-its-log-for-ever.md).
2. **Memory was restored too.** No process has started, and none remembers anything later.

Both lie [outside the fault model](../internal/timeline/doc.go).

## What the tests showed

3,000 simulated restores, with copies taken at once or up to four seconds apart in the middle of a storm, presented over 110,000
positions (three restores in ten did not come up). None was accepted wrongly, and none from before the copies was refused. In one seed a store that was copied last had a version
that its range had lost. Such copies are several old disks at once, which is outside the fault model. The run is counted, and its positions are judged like any others. With copies taken at
once it is still a failure. Since stores have waited for their witnesses, 1,500 more restores have not shown it.

Of twelve real clusters that were copied while running under load, on a very busy machine, all six with one control node and three stores came
up, and three of the six with three and five. In the others the checks for [old disks](control-disks.md) found too many copies behind
the rest. None of the twelve accepted a position that it did not hold. We left those checks alone: they cannot tell this from a loss of data.

With the stores alone set back by 60 to 340 ms under load, in 24 real clusters of several shapes on a busy machine, all came up. About 2,700 positions were presented, and
none was accepted wrongly or refused from before the copy. Every capture node's replay agreed with the audit.

Three control nodes were copied up to 200 ms apart under a load of acknowledgements, and started in a random order, 72 times. None panicked. In 16, the counters showed
a majority to be behind, and the nodes refused to serve.

## Declaring a divergence

A tool that gives up lost ranges will have to say that positions after some T have diverged. It can lower the settled timestamp and the
end of the last timelines to T, and begin a new one. Capture then drops its log above T, and a later position is refused unless its
evidence shows that nothing of its keys was lost.
