# Backups of a serving cluster, their log, and restores

**Problem.** A backup meant stopping every node and copying its directory, and it could be restored only to a cluster of the same shape.
That was the first thing that stopped a new user. The design has to hold for 90 TB, 150,000 ranges and 400 stores, and later for a standby.
[The manual](../docs/online-backup.md) has the current figures.

## The files

- **They are logical.** Rows and changes are in the feed's encoding, so they outlive disk formats, fit a cluster of any size, and have the feed's digests.
  Copies of Pebble's tables would be faster to take, but hold old versions and locks, and tie a backup to a format.
- **Every file is created once and never replaced,** and data files have random names. A store that was given up, or a second command, can
  only leave a file that nothing refers to. Completing the backup removes those.
- **The manifest is paged.** At 32 MiB a file, 90 TB are three million files. Their list is about 400 MB, so it is cut into pages of 1 MiB, and the files are spread over 256 directories to keep listings short.
  The command still holds the whole list in memory. That size has not been tried.
- **A log segment names its interval.** A missing file takes its own sum with it, so no recount could notice. Only the tiling of time does.
  For the same reason a restore with no `--at` fails at a gap, and does not settle for the time before it. A missing *last* segment cannot be noticed.
- **A lost manifest is told from an unfinished backup** by its pages being there and its notes of progress gone. Otherwise a restore would fall back to an older backup in silence.

| Compression of 256 KiB blocks of the benchmark's rows, three runs | ms for each MB | Size |
|---|---|---|
| zstd at its fastest level (chosen) | 4.7 to 5.5 | 23% |
| S2 | 1.4 to 1.6 | 41% |

S2 would save a fifth of a core at the default rate, and cost 16 TB more in each backup of 90 TB.

## Taking a backup

**The command drives the stores, and control only holds the horizon.** A job in control would need durable state and a successor at each failover.
A store's call covers its span from the start as far as it can, and keeps nothing, so a split, a merge or a failure is only a retry of the rest.
Progress is noted in the location, where a command on another machine finds it.

**The timestamp must be settled in its own timeline** before the manifest is written. If stores are set back amid a backup, its early spans can have
a transaction that its later spans lack. We could have taken a position from capture and presented it at the end, as a consumer does. Waiting for control needs
no capture node and no recount. It costs a small backup about three seconds, and a restart of the cluster within those seconds fails the backup.

**Each export first reads the backup's `begun` file.** A single probe at the start would miss a store that was down then, and a mount that vanishes later.

**Credentials do not travel.** The command could pass its keys to the stores, but a cluster without TLS would send them in the clear.

**Roofline.** A MB costs 4.7 ms to compress, 0.2 to hash, and by the profile about 2 to read from Pebble's cache. So one core could do about 140 MB/s.
We measured 12 ms at best. In the profile, a third of the store's CPU went to the transactions that ran meanwhile and to other work of its own.
That profile also had two thirds of the read's time in growing the answer's buffer, which now gets its room at once.
The whole did not show the gain, since runs on that busy machine varied more: 12 to 17 ms before, and 12 to 19 after.

A wrong reading: we first timed the whole command, and smaller backups looked slower for each MB (26 MB/s for 334 MB, against 44 to 64 for 556 MB). That was the wait for settling.

## Restoring

**Versions are loaded through Raft, at their own timestamps.** A load is one more kind of `txn.Effects`, so it gets routing, pacing, splits and snapshots for nothing, and the replicas needed three lines.
Loads may be repeated and reordered as long as nothing is collected, so the horizon is held, and a load below it is refused. The log and a standby need this path in any case.

The alternative for rows is that each of three stores builds tables from the files and starts the range from them. A prototype of that step alone took 11 ms for each MB, where loading takes 19 to 24 for each MB of replicas.
It would also spare the compactions, which will matter more at size. [Rows have since been restored in much that way](restore-by-ingestion.md). Entries of 64 KiB with two in flight gave 33 to 40 MB/s, and 256 KiB with four gave 35 to 39, in three alternating runs, so we kept the latter.
A fifth of the CPU goes to growing buffers, half of that for the engine's groups.

**The command replays the log.** A file in commit order has a few changes for each of very many ranges, so if the stores read the log, each of 400 would read all of it.
The command sorts 256 MiB at a time instead. To go beyond one machine, give each of several workers some of the files. The format allows that.

**The cluster is closed at control,** which refuses clients their timestamps and capture its lease, and [at the stores](bugs/a-reader-saw-half-a-restore.md). The check that it is empty comes first, so a wrong `--control` never closes a cluster in use.
A commit that slips in between is found by the final count, which covers every version from 0 to now. That count also lets a resumed restore skip the spans that are right already.

**The parent's timelines are put before the cluster's own** (`Chain.Inherit`), so its positions get the usual checks. Those after the backup are known only from the log's positions, and count as settled only as far as all partitions followed them.
The new cluster may be older than the backup. Its capture nodes have then logged those very times as empty, and its feeds have handed out checkpoints for them. So its own timelines lose all that they had settled, which drops those logs and refuses those positions.

**Consumers are restored below the horizon, with their history held.** A name alone could not resume safely, since its reader may have gone beyond the restored time.

## Not done

Billing does not yet wait for the log before it closes a period.
A billing period that began before the restored backup cannot be audited, so it stays open unless the operator picks an older backup. Always starting one backup earlier would cure that,
but adds a day of log to every restore. The better cure is for the log to record the lowest hold now and then, so that a restore can pick the backup which its consumers need.
