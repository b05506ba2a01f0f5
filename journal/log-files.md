# The Raft log in files of its own

**Problem.** The [shared Raft log](raft-log.md) was a run of keys in Pebble. So each entry was written to Pebble's log, to a
memtable, and often to a table, only to be deleted two seconds later. And the loop waited for Pebble whenever it read or
committed: for the syncs of a rotating write-ahead log, for a new memtable, and for the whole of a snapshot's ingestion. Under large
transactions or on a slow disk those waits looked like sickness, and set off hand-overs and elections.

## The design

The engine's promise is unchanged: a crash leaves a prefix of the committed groups. So `replica.Host` and the simulation hardly changed.

- **Every group goes to `store/raftlog`,** and only those files are synced for the loop. Raft's entries live nowhere else.
- **Pebble has no log.** Another goroutine gives it the rest of each group, with that group's number. A start replays the log from
  the number that it finds in the tables. A file is reused once its entries are truncated and its groups are flushed.
- **Pebble may not overtake the log.** It gets groups before they are synced, so a flush first waits for the log. Otherwise a power
  cut could keep a version and lose its entry.
- **The loop reads its own writes** by laying the queued ones that fall within its bounds over Pebble, in an indexed batch. A view is queued
  like a group, so that it is the view's reader who waits.
- **A large snapshot is logged by the names of its tables,** and ingested in the background. A start repeats an ingestion that was cut short.
- **A tear or damage.** Each sync writes one checksummed frame, after the one before is durable. So only the last can be torn, and any gap in
  the numbers is damage, for which the store sets its data aside. Frames begin with a random salt from their file's name, so
  neither a reused file's old frames nor a client's value can pass for one.

**The loop still waits** when 64 MiB are queued for Pebble or for a sync, when one read overlaps more than 256 KiB of that queue or a snapshot
that is being ingested, and for reads that miss the cache. Each read also looks through all of that queue, so [a long one slows it](bugs/reads-kept-pebbles-queue-long.md).

**Not built: leaving versions out of the log.** Each value is logged twice, in its entry and as a version. A vote or a split saves a replica's
applied index, which is true only if its versions are durable, so those would have to wait for a flush or be logged apart from that index.

## Pebble's settings

One engine took 3.6 million versions (950 MB) in 40 s, with random keys in 1,125 ranges and the reference load's value sizes (250 bytes on average). We then
reopened it and scanned a 10 s window, eight minutes old, of 200 ranges. These are single runs on a RAM disk and a busy machine, so only bytes are given. The log is not counted.

| Memtable | Level 0 threshold | Values kept apart from | Bytes flushed and compacted, per byte | MB read by the scan |
|---|---|---|---|---|
| 8 MiB (before) | 12 | never | 7.1 | 41 |
| 8 MiB | 12 | 1,024 bytes | 6.6 | 50 |
| 8 MiB | 12 | 256 bytes | 4.3 | 96 |
| 8 MiB | 12 | 64 bytes | 3.1 | 97 |
| 8 MiB | 24 | never | 4.8 | 43 |
| 16 MiB | 12 | never | 4.9 | 43 |
| 16 MiB | 24 | never | 3.4 | 40 |
| 32 MiB | 12 | never | 3.4 | 42 |

We chose 16 MiB and 24, since memtables of 32 MiB would take most of the block cache. Keeping small values apart saves writes, but a block then holds many more
keys, its [times](catch-up.md) say less, and scans read twice as much. So only values of 512 bytes and more are kept apart, which is a choice between
the second and third rows. Since these runs, scans and conflict checks fetch only the values that they want.

## Before and after

At the reference load on a quiet 32-core machine, alternately. Every run is shown. The bytes are the kernel's count (see below), and rise with the length of a run.

| | p99 lag, ms | Commit p99, ms | Stores' µs per commit | Bytes per byte replicated |
|---|---|---|---|---|
| 12 s, log in Pebble (`d7e8661`) | 90, 74, 64 | 74, 50, 46 | 773, 744, 745 | 8.6, 8.4, 8.6 |
| 12 s, log in files | 85, 77, 73 | 63, 50, 51 | 757, 701, 696 | 6.6, 6.7, 6.7 |
| 35 s, log in files (`ca6772c`) | 191 (a noisy host), 78 | 168, 53 | 748, 731 | 7.3, 7.7 |
| 35 s, with the settings above | 84, 85 | 67, 58 | 755, 712 | 6.2, 5.9 |

So lag and latency are within the spread between runs, and the log in files saves about 5% of the CPU. **We have not run it for ten minutes,** where the old design wrote 21 to 25 bytes for each.

In `large` at that load, the log in files took the eight transactions from 13.7, 9.5 and 7.7 s to 5.6, 4.4 and 4.2 s. It did not help the other writers, whose
commit p99 reached seconds either way, and its greatest checkpoint age was no better (7.0 to 7.6 s, against 3.1 to 7.2). At 3,000 commits/s on three stores, the settings above
took the transactions from 8.6 to 3.0 s, in one run each, of which the first had a noisy host.

`replay --capture-disk 4MiB` at 4,000 commits/s, old and new side by side on one very busy machine, gave 215,000 and 198,000 changes/s before, and 230,000 and 215,000 after.

In [the quiet week](uptime.md), which we stopped after four days, an insert's turn stayed at 120 to 140 µs, and the directory was level at 74 MiB from the second day (33 MiB before).

**A wrong guess.** `bench` first took its bytes from `/proc/self/io`, and after large transactions showed 2.5 GB/s on stores that were all but idle. We blamed
Pebble's rewriting of value files, but the profile showed no compaction. Our explanation, not checked against the device's own counters, is that the kernel charges a whole folio of the page cache for each small write, and large writes had
left large folios in the reused files. The store now counts its own writes, with a page for each sync. That leaves out the file system's journal.

## Tests

The power is cut at every call that writes, keeping none, half or all of the unsynced blocks. Each result must be a prefix of what the twin in memory has, and stay the same through
a second cut. Other tests fail each call in turn, change bytes in each file, and hang the disk under a writer. Nineteen [planted bugs](planted-bugs.md)
undo the rules above. Two survived at first, both about ingestion: no test had ingested with an empty memtable, and Pebble's file system in memory never makes a removal durable by itself.

Two sequences of faults need a word. A process may be killed before Pebble has synced its manifest, and the next start drops files of the log on that manifest's word.
A power cut after that is harmless only because Pebble writes a new manifest as it opens, so a test holds it to that. And after a failed sync, the kernel may keep
a frame in its cache that never reaches the disk. So [a start writes that frame again](bugs/a-start-trusted-a-frame-whose-sync-had-failed.md) before it builds on it.
