# What a new cluster knows

A new cluster took an empty record for proof that nothing had happened. Now a fact is carried, or is marked as unknown.

- **A switchover carries** the stores' ids, the sinks' record, the holds' places and the lineage. `promote` refuses a demotion that lacks them, and with `--force` declares a loss.
- **Every other new parent** sets `sinks_unknown_until` in the lineage. `Oracle.Declare` does that in the write that records the parent, so no procedure can leave it out.
- **A sink says when its destination's last owner started.** An owner from after that time has passed the guards of this cluster, so control needs no mark for each sink.

## Options that were weighed, and not built

| Option | Why not |
|---|---|
| The sinks' record in each backup | It is stale by the time of a restore, so it could only refuse more, and vouch for nothing. The lengths were [added later](bugs/a-new-cluster-accepted-set-back-topics.md), for just that |
| Refusing a webhook after a restore | The only way forward is a new name and a whole snapshot. A new stream loses nothing, and repeats changes only if the outbox was set back too |
| Ids in the log | They are in no feed. It was [built later](ids-after-a-disaster.md) |
| Each id at its own timestamp | A promoted cluster's horizon is at its backup, and hides earlier commits. Those ids are put just above it, and keep their true time in place of their start |
