# Each replica ingests a backup's files

**Problem.** A restore wrote its rows through Raft. Each byte crossed the network twice, was logged twice on each replica, passed through the store's one loop
and the memtable, and was then compacted. That gave 37 to 46 MB/s of replicas for each store, at 19 to 24 ms of CPU for each MB.
Harborline's 675 GB a store would have taken over four hours. [The manual](../docs/performance.md#stores-that-hold-more-than-their-memory) has the current figures.

## How the replicas get the same rows

Only the chosen option was built. The others were weighed by reasoning.

| Option | |
|---|---|
| Three stores build a range from files, and start it as a new Raft group | It needs a second way to create ranges, which control's directory, splits and repairs would all have to know |
| A Raft entry carries the tables, as CockroachDB's do | Every byte is still logged and sent twice, and the loop would handle entries of many MB |
| A Raft entry names tables that each replica has staged | A replica that lacks them, after a restart or a move, could not apply the entry. Nothing else here can fail to be applied |
| The leader ingests, and sends its followers snapshots | A follower that is elected meanwhile has no rows, and each file would resend its whole range |
| **Each replica ingests the file, outside Raft** | **Chosen.** Versions are immutable facts, so this can be repeated, and the cluster serves nobody meanwhile |

Three things then keep the replicas from diverging.

1. **The leader goes first.** A follower ingests only in the leader's term, and once it has applied as much as the leader had. Otherwise a snapshot that was
   opened before the leader had the rows could later replace the follower's. [`ingest.go`](../internal/store/replica/ingest.go) has the argument.
2. **Each file's first row goes through Raft, last.** Suppose that the command is killed when two replicas have a file, and that the third is away for the whole of the next run.
   The two would count right, and the third would come back without the rows. With one row held back, a span counts right only if all its replicas got the rest.
   A record of finished files in control would do that too, but for three million files. We first meant to hold back a row of each *call*. That fails once a split cuts a file differently in two attempts.
3. **Every replica that keeps up counts its versions at the end.** Before, only the leaders did. That triples the reading of the proof.

Only Raft can bring rows to a replica that is away. Waiting for its repair would never end in a cluster of three stores. So the leader then loads the file through the log,
which the replay of changes needs in any case.

## What each change gained

Three stores, control, capture and the command shared three cores of a busy machine, with 556 to 576 MB of JSON rows in memory. These are single runs, but for the first two rows.

| | MB/s of replicas for each store | CPU for each MB of replicas | The proof |
|---|---|---|---|
| Through Raft, with only leaders counting, on an earlier day | 37 to 46 | 19 to 24 ms | 8 s |
| Ingestion, with all replicas counting | 81 to 82 | 10.6 to 11.5 | 8 to 10 |
| An excision where the span is empty, and one pass for the proof | 90 | 9.7 | 4.8 |

We had expected a plain ingestion into an empty span to land in Pebble's last level and stay there. But compactions took a fifth of the CPU while the stores counted.
Files arrive in any order, and a table cannot go into a level where another has keys on both sides of it. With an excision, the profile had no compaction.

We had also expected the count of changes to skip the rows' blocks by their times. Those times are in ticks of 256 ms, and the rows share a tick with the start of that window, so all were read twice.

**Roofline.** In the profile of a store that loads, Snappy takes 21% of the CPU, zstd 17%, the encoding of blocks 18% and the writes 12%. So a core could do about half as much again as it does.
A store works on four files at once. A backup spends 62% of its CPU in zstd and 26% reading, so it too now gets four calls at once in place of two.
That can gain only where cores are spare, which has not been measured. On three shared cores, backups were slower and their lag higher than on the earlier day: 34 to 47 MB/s against 38 to 57, and 101 to 146 ms against 32 to 47.
The lag with no backup had also tripled, and we did not alternate the two builds.
With four files of random values in memory, a store of 512 MiB took up to 690 MiB. So a file now also ends at 8 MiB after compression. A later backup took [up to 490 MiB](bugs/a-build-with-cgo-took-more-memory.md).

## `verify --restore`

What is read from the restored cluster is a second history, and the usual checkers judge it against the first cluster's writers. So there is no new checker to get wrong.
It is not the default, because a forced collection that passes the log ends the log. With `--restore` collections spare it, and are therefore milder than those that the other runs need.
