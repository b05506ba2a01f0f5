# Partitions share one scan

## The problem

Four partitions of one snapshot read 62 MB/s from each store together, where one feed read 114. A key's partition is its hash, so every partition needs every block.
Each store therefore read 248 MB/s to deliver 62, which used up its budget for scans.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Make skipping cheaper | It was cheap already. The blocks must still be read and decoded |
| Share on the capture node | Partitions are often read from different nodes, and always if capture is sharded |
| Have all partitions agree on one timestamp | Each partition of a sink is a process of its own, with its own checkpoint |
| Let a late reader jump to where the others are, as PostgreSQL's synchronized scans do | Each jump leaves a hole in a position that may have only 128 spans |
| **The store reads for all, and those ahead yield to those behind** | It needs no change to any message, position or client |

## How it works

A store remembers its last 1,024 scans for partitions. Two partitions that ask for the same keys become companions. Whichever next comes to new keys reads its companions' rows too,
each at the timestamps of that companion's last call. Those rows wait in 24 MiB of memory. They answer only a call with exactly those timestamps, and only after the usual checks of leadership and of the horizon.
So sharing can cost time, but cannot change an answer.

Partitions do not stay in step by themselves, since each stops every five seconds to catch up on changes. One that comes too late reads again. Each partition that is ahead then waits for as long as that read took,
and at most 250 ms in a call. A laggard that reads at full speed soon catches up. One whose consumer is slow reads seldom, and so costs the others little.

Partitions that are over 2 GiB apart on a store never meet, and each reads for itself as before.

## Measurements

In `TestPartitionsShareTheirScans` with 80 MB of rows, one feed took 44 scans. Four partitions took 52, and 58 if they began one after another.

The test has since been made smaller. On four aged stores, in single runs, four partitions went from 62 to 110 MB/s for each store, while one feed read 114 and 111.
The stores read 1% more from their disks for the partitions than for one feed. On twelve stores, they read 18% more for each byte delivered.

## Twelve stores

One feed reads about 380 MB/s from twelve stores on one machine of 32 cores, where the goal is 900. These are the limits that we know.

| Limit | Evidence | MB/s |
|---|---|---|
| The machine's cores | About 80% were busy. By the profiles, the snapshot itself takes about 8 | About 650, estimated |
| The one disk | Thirty direct readers of 8 KiB, and of 256 KiB | 744 and 1,948 |
| The capture node's writer for one connection | It took 38% of a core | About 1,000, estimated |
| The stores' budgets | A scan takes 5.6 ms of CPU for each MB | 2,100 |

A feed also stops for control's lease after each 4 MiB, and to catch up on changes. In one run that lost 40% of its CPU to its host, a feed spent 10% of its time on the lease, 40% waiting for its reader, and 44% catching up.
That run read only 6 MB/s for each store, with others' lag p99 at 189 ms.

So the lookups of a catch-up now overlap, up to six at once. **That gained nothing measurable on a quiet machine:** 31 MB/s for each store before, and 31 and 32 after.
We kept it for large clusters, by arithmetic alone. One lookup of 3,400 changes in 10 to 20 ms would never catch up with 500,000 changes a second.
We left the lease alone, since it guards against a restore. Which of these limits binds on a quiet machine has not been shown.
