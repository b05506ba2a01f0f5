# Catching up by versions

**Problem.** On 96 machines, a zone that had missed 2.5 s of writes [was sent all of its data](bugs/a-store-that-missed-seconds-was-sent-all-its-data.md). At Harborline that is 90 TB. The entries that a follower lacks were kept only in memory.
The aim is to send at most 1.5 times what was missed, after seconds or ten minutes, and across a restart of the others.

## The options

| | Keep the journal on disk | Send the newer versions (chosen) |
|---|---|---|
| Sent, for each byte of keys and values missed | 1.96, in entries alone | 1.54, with all traffic of the restart |
| Kept on each other store, for each such byte | 3.6, since the files also have every group of writes | Nothing. A replica's record grows by 20 to 80 bytes |
| To find one range's part | 34 MB of entries lay in 99,329 places. It takes an index of those, or a pass over all files for each returning peer | The tables' filter of times, which the feed already has |
| The follower's work | It takes and releases every lock again | It adds the versions |
| How long it lasts | Until the room for it ends. That is about 11 MB a second at Harborline's load, by these ratios | Until the horizon passes the start of the absence |
| Erasure | Needs a rule of its own, since the files have collected values | Nothing new is kept |
| A split during the absence | Replayed | The new range is sent whole |

Both ran on three stores with 401 ranges, under 1,000 commits a second with values of 250 bytes, once each. A store then missed 7.1 MB, and the others were killed and started. It was sent 12.5 MB, of which an idle cluster sends 1.6 in that time. The build before sent 39 MB.
With large values the overhead vanishes: 23 MB were sent for 20, and 326 for 315.

[The journal's patch](catching-up-from-the-journal.patch) goes only as far as the numbers need. It keeps the files, and rebuilds every range's log from them, which took 3.2 s for 64 MB on crowded cores. It serves no follower, and has no bound.

A third idea was to compare checksums of old versions. That needs no trust in any record, but both sides would read all that they hold.

## Where the delta begins

The first sketch took the follower's resolved timestamp. But followers have none, and a rollback, a stamp or a standby's load writes far below it. Each of those would have needed an argument of its own.

So each replica records a fact instead. There is one function through which a version reaches the engine, and it notes the oldest time written. A *stretch* is that minimum over the entries after some index. A replica keeps up to four, from the last entry that every replica has. They are saved with its record, and travel in snapshots, so any later leader has them.
The receiver picks the latest stretch whose beginning it has, and asks for the versions and markers from there on. Locks are few, and are replaced whole.

## The rules

The receiver asks for the whole range unless all of these hold. [Each has a planted bug](planted-bugs.md#deltas), except the last.

1. It has applied the entry at which the stretch begins, or has that very entry in its log, and then applies it first.
2. The floor is above the sender's horizon for those keys. A delete that the sender has collected would otherwise leave its row alive.
3. No merge has come since, and no entry has removed a version, as the undoing of a load does.
4. Its disk is not full, unless the range needs it. Only a whole snapshot can free room.

After a delta the receiver keeps its own size and debt of collection, since it may hold garbage that the sender has swept. With the sender's debt it would have kept erased values for ever.

The simulation compares each delta's result with the whole range, in every lock, version and marker. At the end of every run it now compares the replicas' markers too. `TestWithAbsences` adds long absences to splits, merges, collections, old disks and power cuts, a third of them on the real engine.

## What it costs a steady cluster

The old and the new build ran that load side by side for 40 s, once, on eight cores of a machine with a load average of over 300. Both were overloaded, so the lag says little.

| | Stores' CPU for each commit | Written for each commit | Lag p99 in each 20 s, ms |
|---|---|---|---|
| Before | 726 µs | 8.3 kB | 1,680 and 1,905 |
| After | 718 µs | 8.2 kB | 1,123 and 1,459 |

Every snapshot also waits one round trip before its first key.

## What is left

- **It has not run on many machines,** so the times after a power cut there are not known.
- The new part of a range that has split, and a range that has merged, are sent whole. To keep the split part, the follower would have to hold keys that belong to none of its replicas.
- Markers have no filter of times, except the commits of locked keys. So the sender reads all markers of a range, unless nothing was written.
- One rollback of an old transaction, or one old load, lowers the floor for the whole range.
- The size of the [logs in memory](zones.md#a-zone-that-returns) still grows with `--memory`. They now matter only for splits, and before cluster version 5.
