# Two histories

After a restore there are two sets of disks with one cluster id. Ages, terms, revisions and counts of writes all order the copies of one history. Between two they mean nothing, and the one that was given up has usually counted further.

## The rule

**Each disk records its history inside its own data. It takes part only if the serving quorum's history continues that. Of two histories, the one in which every range worked last stands.**

The settled timestamp measures the last of these. Unlike a revision or a term, it stands still while the stores are away, so old disks that are started by mistake gain nothing by running.

| Disk | Its record | If control's history does not continue it |
|---|---|---|
| A control node's | The last 64 timelines, in `member.json` | It rejoins if it has settled less. Otherwise it waits |
| A store's | What it had heard at its last sync, and the number of its start | It exits. It stops control too if it has heard a later settled timestamp |

## What we rejected

- **Chains of timelines alone.** A store's disk from before a restore of the stores alone is in control's chain. So control also records each start [before it takes part in a range](bugs/a-stores-disk-from-before-a-restore-was-let-in.md).
- **Setting aside a store that control's chain lacks.** It may be control that has the old disks, and every sound store would then be set aside.
- **Letting most of the roster's stores lift a stop.** Stores that were restored together with control would outvote the only one that has the latest data.

## What an operator can overrule

Two stops cannot be told from the faults that they guard against, so each has a flag. Each flag names its occasion, and does nothing if it is left on the command line.

- `--abandon-timeline` says that a node which looks later than control is of a history that was given up.
- `--accept-old-stores`, once [a command has confirmed it](bugs/a-left-over-order-was-carried-out-again.md), forgets the stores' counts. Those are what makes a timestamp settled, so it first unsettles every timeline, and all earlier positions are refused. `--old-stores-from` names the moment of the disks, and [a later one is refused](bugs/accepted-old-stores-included-a-later-one.md).

## What is left

- A control disk that parted over 64 timelines ago, or within half a second of its last save, passes for merely old.
- Between two histories that have both worked, wrong clocks can pick the wrong one.
- A voter that is far behind, but that its leader hears, counts towards the quorum whose counts settle a timestamp.
