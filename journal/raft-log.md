# Where the Raft log and the locks live

**Problem.** A commit of two keys is four Raft entries, each on three replicas. The usual layout writes, for
each entry on each replica, the entry, the applied index, later the entry's deletion, and a lock or a lock's
deletion and a version: about 50 engine writes for a commit whose lasting result is six versions. A write to
Pebble's memtable cost 3 to 5 µs in our profiles (cache misses in the skiplist), so that is 150 to 250 µs
per commit before any flush or compaction, out of a budget of about 500.

**Options.**

| | Engine writes per commit | Trouble |
|---|---|---|
| A key for each entry, locks as keys | about 50 | The cost above |
| A log file of our own beside Pebble | 6 | Two logs to keep in step: a split's new range can have entries in one and not yet exist in the other |
| One key for each *turn's* entries of all ranges, in Pebble; locks in memory | 6, and one per sync | Entries must be replayed after a restart |

Only the third was built. The first was ruled out by that arithmetic, and the second by thinking through
recovery, so the table has counts and not timings.

**What we built.** All entries of a turn go into one record of a *journal*, under one key. It shares Pebble's
write-ahead log with the versions, so one fsync covers both and a crash keeps a prefix of both. Raft reads its
logs from memory. Every 2 s or 16 MiB the replicas that were touched are saved (applied index, and the locks
that still exist) and the journal before that point is [deleted](uptime.md). Most records are
deleted before they are flushed. A lock that lives for 10 ms is never written as a key at all.

After a restart the engine may hold versions from entries that must be applied again. That works because a
version is an immutable fact, and because **leaders evaluate and entries carry effects**. We first meant to
evaluate on every replica, which needs no latches. But then a replayed prewrite would meet its own
transaction's commit, and decide otherwise than it had.

The journal has since moved out of Pebble, into [files of its own](log-files.md). They hold the other writes too, so there is still one log.

**What it costs.**

- A restarted store's logs begin at its last save. If it then leads a range whose other follower has been
  away for longer than that, the follower needs a snapshot, which has [only the newer versions](catching-up-by-versions.md).
- Logs for lagging followers are bounded by memory (192 MiB a store), not by disk.
- Collecting garbage must wait until a replica has applied what it had before the restart, or a replayed
  put could come back from under a collected delete.

**A wrong guess.** We planned not to write the commit index at all. A replica could then wake with two
changes of members in its log and know neither to be committed, which is how Raft gets two disjoint quorums.
Each journal section now carries the commit index.
