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

