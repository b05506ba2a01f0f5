# Tracing the checkpoint's tail

**Problem.** A checkpoint is a minimum over all stores, so averages say little about it. Each earlier search for a slow tail had needed [a throwaway build](failover.md).

## What is recorded

| Option | |
|---|---|
| A store names what held its watermark last | Not built. That is nearly always the quorum, which is the last step and seldom the longest |
| Capture compares a watermark's age with its own clock | Not built. Machines' clocks differ by more than the steps last |
| **A watermark carries the time that its store has spent on each step since the last** | Chosen. It needs no common clock, and costs about ten bytes |

Capture charges the time between two checkpoints to the store whose frame ended it, and fills that time with the store's steps from the last backwards.
If the frames were further apart than the store's times add up to, the rest is charged to the stream. [The steps](../internal/store/publisher/doc.go).

This has two limits. A delay that is the same for every frame does not show. And a long wait is charged wholly to the last store, though others may have held the checkpoint for most of it.

## A lost rack

[One run](quiet-cluster.md) had a lag p99 of 371 ms for a silent rack and 235 for its return, and we suspected the beats. They cannot excuse a peer's silence under load,
and the build before them had had 419 ms on the same machine. We could not repeat those figures with [the cheaper store loop](store-cpu.md), and changed nothing for them.
These are single runs of `rack-loss` on 32 quiet cores, with the return's window cut to 10 s.

| Lag p99 / most, ms | Calm | The rack falls silent | It returns |
|---|---|---|---|
| Sequenced | 16 / 36 | 236 / 428 | 44 / 154 |
| Two-phase | 44 / 70 | 265 / 421 | 148 / 320 |

## A store that only capture cannot hear

Feeds stood for 5.8 s: three seconds until capture gave up the stream, two until control believed that, and the hand-over.

| Option | |
|---|---|
| Shorten both waits | Not built. They also protect against a capture node that is starved or still connecting, which would have many stores' leaders moved |
| Relay the stream through a peer | Not built. It is a second data path for a rare fault |
| **A quick rule for the one clear case** | Chosen |

The case is that one store, and no other, has been silent for half a second at all the capture nodes of a shard, holds their checkpoints, and has since sent control a later watermark.
Control then orders it to hand over at once, within the usual budget. Every other case keeps the old waits.
`unheard-store` then had a lag p99 of 732 ms, at 1,000 commits a second on four crowded cores. Much less would need heartbeats more often than every 300 ms, from every idle store.

## Two series of fences

Beats and sequenced commits were built apart, and each gave every store its own series of fences. Each fence costs a frame for each peer. At 400 stores and a light load
that would have been 30 rounds a second. Above 32 stores the sequencer now asks for a beat, and repeats it only to the stores that have votes under way.
Any fence below the sequencer's own is as safe as that one. Small clusters keep both series, since a round is cheap there.

Three more things kept a large cluster from resting.

- A store whose beat was 40 ms late opened a new stream, and each new stream hurried a beat for all stores. Among hundreds on a busy machine, one is always late.
  A new stream now hurries nothing, and the allowance grows with the cluster, up to 150 ms.
- A range without a confirmed quorum asked for beats, though no fence can help it. A new leader's range is in that state for a moment.
- The light pace stopped slowing at 50 stores. It now slows again above 200, and is 200 ms at 400 stores.

The limit of 128 moves was shared by all scatters, so one request whose ranges were slow to copy held up every other. Each request now has its own.

## At size, on 32 cores

These are single runs. The first two lost about 3% of their time to the host, and the changes above were measured only together.

| 100 stores, 37,500 ranges, 8,000 commits/s | Lag p50 / p99, ms | Commit p99, ms | Waited most for, % |
|---|---|---|---|
| Two-phase, before | 190 / 306 | 478 | lock 84, stream 16 |
| Sequenced, before | 70 / 205 | 212 | stream 38, lock 25, stamps 21 |
| Sequenced, after | 60 / 167 | 142 | fence 44, stream 23, stamps 19 |

The aim was 150. The stores take 24 cores, or 3 ms for each commit, and send 15 frames for each. A store has too little traffic for any one peer to share a frame between commits.

**400 stores still need about 30 s for each 10,000 ranges,** so our guess that hurried beats were the cause was wrong. The stores take 24 cores, over half of that in the kernel.
Nearly every move joins stores that have never met, and each store gained about ten connections a second.
With chunks of 16 ranges in place of 4, all 150,000 ranges took 140 s. We did not keep that, since it puts [a hot run of keys](scale.md) on a quarter as many copysets.
The next thing to try is to send each relay's chunks to the same copysets every time, so that connections are reused.

That run then committed nothing for 20 s, while the stores were mostly idle and `bench` was busy. Its 16 generators loaded the directory and dialled the stores only after the clock had started. They now do so before.
**That was not enough.** With only 3,000 ranges, 400 stores then carried about 60 sequenced commits a second of the 2,000 offered, on a machine that lost an eighth of its time to the host.
[That was a collapse](sequenced-at-size.md#first-on-32-cores).
