# The store's loop: where its time goes, and what stalls it

**Problem.** The checkpoint waits for the slowest lock in the cluster, and a lock lives for three rounds of Raft.
So lag is the tail of all stores at once: one that stands still for 150 ms every few seconds sets the p99. The
[baseline](baseline.md) had a p99 lag of 163 ms, and took 809 µs of store CPU for each commit.

Unless said otherwise, figures are from single runs of 12 or 14 s at the reference load, on a 32-core VM that ran
nothing else. Its host did. *Wait* is how long the VM's CPUs waited for the host's during a run, and above about
30 s everything is slower. Single runs show a direction, no more. The comparisons that count are at the end.

## The cost is per event, not per write

On an 8-core VM, three stores took 2.1 cores at only 500 commits/s. Each made 1,000 syncs and 2,300 frames a
second, nearly all for one write. A loop that never waits batches only as much as it is behind.

Three changes were measured together, not singly: frames moved from gRPC streams to an upgraded HTTP connection,
the memtable is filled off the loop, and a prewrite skips the read for conflicts when a table of recent writes rules
one out. Then came the *pacer*, which charges each frame and sync to a budget and rests the loop when it is overdrawn.

| Charge for a frame + a sync | Store µs per commit | Lag p99, ms | Commit p50 / p99, ms |
|---|---|---|---|
| none | 789 | 277 | 19 / 162 |
| **150 + 400 µs** | 701 | 80 | 19 / 48 |
| the same, GOMAXPROCS=4 | 684 | 81 | 17 / 44 |
| 300 + 600 µs | 557 | 66 | 27 / 50 |
| 300 + 600 µs, GOMAXPROCS=4, 30,000 commits/s | 466 | 78 | 31 / 64 |
| 300 + 600 µs, 40,000 offered and 38,100 committed | | 680 | |

The higher charge saves a fifth of the CPU for 8 ms on every commit, so we kept the lower. The 277 ms is probably not
the pacer's doing: see the next section, and a later unpaced run with 87 ms.

## The intake: endings before beginnings

Under overload a single queue makes a commit wait behind new prewrites. Locks then live as long as the queue, and
the checkpoint waits with them. So a turn takes peers' frames first, then up to 256 requests that release locks, and
only then those that take locks or read. If endings are left over, or frames are piling up, it begins just 16. New work
waits where it holds no lock, and a connection that is too far ahead of its replies [is refused](client-memory.md).

## Stalls

We timed every turn, sync, save and call to the oracle, and a goroutine in each process that only naps, and
lined up all that took over 12 ms. The oracle (p99 4 ms), fsync (p99 3 to 6 ms) and the napping goroutines were
innocent. Putting the data in memory left the median commit at 18 ms.

**A new memtable: up to 194 ms.** Without cgo, Pebble gets its memtables from `make`, under its lock, and Go
clears them. On memory that the VM had never touched, 32 MiB took 150 to 190 ms, and on other memory 25 to 45. Pebble
recycles them once they have reached full size, so this comes a few times in a store's first seconds of load. That is
when a benchmark looks, and when a restarted store is catching up.

| | Longest write to Pebble, ms | Lag p99, ms | Wait, s |
|---|---|---|---|
| 32 MiB, the first run on a new VM | 193; 194 | 262; 355 | 83; 6 |
| 32 MiB, a later run | 44 | 87 | 76 |
| 32 MiB, heap on huge pages: second run, and fifth | 138; 12 | 144; 57 | 15; 7 |
| 16 MiB, second run | 14 | 74 | 16 |
| **8 MiB**, the first run on a new VM | 5; 12 | 54; 69 | 24; 47 |

The last two rows, and the runs of 57, include other changes from this page. With small memtables more of the journal is
flushed before it is deleted, so level 0 is now not compressed, and holds three times as many tables before it is
compacted. Reads may have to look at more tables; we did not measure that. Huge pages took about 6% off the CPU, but
Go can only be tricked into them, and they did not cure the stall. We left them to the operator.

**Reading locks back.** Every 2 s a save wrote the locks of that moment, and dropped their values from memory. The
commits that came 10 ms later each read one back, on the loop. A value now stays until the next save. And the table of
recent writes now knows which key a slot's latest write was to. Together these took the reads on the loop from
600 to 900 a second, in the whole cluster, to 10. At 40,000 commits/s it was 16,000 a second, and 1,400 to 4,900 after.

**Garbage collection: turns of 15 to 25 ms remain.** A collection takes about 25 ms. We guessed that the loop was being made
to assist, and started collections early from another goroutine, with a distant goal. The long turns stayed, so that was
not kept. A store now only collects less often while its heap is small, and uses at most 8 cores. Four cost less CPU
still (672 µs against 741, with every process limited), but three scans and two compactions could then crowd out the loop.

## Less to wait for

- **A secondary's commit raises its lock on arrival.** The primary has committed, so the timestamp is known, and the
  feed can go up to it a round of Raft sooner. It was never measured alone on an undisturbed run.
- **Fences every 5 ms** on a store that syncs 400 times a second or more. Against 10 ms, lag p50 / p99 was 25 / 54 and
  28 / 69 ms. Capture paid 56 µs a commit instead of 39, and control 101 instead of 88.
- **Fewer commit notices.** A notice costs a follower a round of Raft's `Ready`. A busy store now sends one for a
  range at most every 100 ms, unless the range itself has changed. Not measured alone. It exposed
  [a bug](bugs/old-disk-panics-on-a-notice.md).

## Idle

An idle store's CPU is mostly the kernel's and the scheduler's, for waking up. Twelve stores with 3,000 ranges, on a
shared 32-core machine with a load average near 180, all four at once:

| | Stores' cores | Lag p50 / p99, ms |
|---|---|---|
| a fence every 40 ms | 1.04 | 37 / 50 |
| every 40 ms, all stores in step | 0.95 | 29 / 50 |
| the same, GOMAXPROCS=2 | 0.80 | 31 / 45 |
| every 60 ms | 0.84 | 51 / 65 |

Quiet stores now fence in step, every 56 ms with eight peers, and still every 10 with two. Two walks over all replicas,
for garbage and for stale replicas, ran every second and were 8% of a profile at 15,000 replicas a store. Their interval
now grows with the replicas. Fencing in step has not been measured with hundreds of quiet stores.

## Old against new

`dff9220` is before all that follows the intake on this page, and `22dd0d6` after. Three runs of 20 s each at the reference
load, alternately, on a new VM. Every history was clean.

| | Old | New |
|---|---|---|
| Lag p99, ms | 291, 81, 74 | 74, 55, 52 |
| Lag p50, ms | 47, 38, 34 | 27, 22, 23 |
| Maximum checkpoint age, ms | 402, 112, 104 | 124, 116, 80 |
| Commit p99, ms | 176, 49, 46 | 63, 41, 40 |
| Commit p50, ms | 27, 19, 18 | 21, 19, 18 |
| Store µs per commit | 753, 682, 692 | 738, 697, 691 |
| Capture and control µs per commit | 121, 117, 118 | 151, 150, 149 |
| Wait, s | 76, 1, 4 | 24, 4, 2 |

The first run of each was the disturbed one, and the old code's also had the untouched memory. The stores' CPU did not fall.

**Commit p99 is not near 25 ms.** A commit is two calls to the oracle and two rounds of Raft, and its median is 18 ms on
a machine that is more than half busy, with fsync, without it and with the pacer off. The generator's own
batching, up to 1 ms at each of five steps, is part of that. Nearly 1% of transactions meet a conflict and start again.
One-phase commit would not help, since nearly every transaction of this load writes to two ranges. It was not built.

## The other goals, at `22dd0d6`

Runs of 10 s on another new VM, fewer than three of each.

**The feed's cost**, alternately without and with capture nodes and consumers. The stores take fences either way.

| | `--captures 0` | With the feed |
|---|---|---|
| Store µs per commit | 708, 699 | 723, 710 |
| Commit p99, ms | 49, 45 | 55, 41 |
| Lag p99, ms | | 118, 54 |
| Wait, s | 26, 14 | 36, 8 |

That is about 2% more CPU. The difference in latency is lost in the noise.

**150,000 idle ranges on 12 stores**, one run of 15 s: 1.08 cores, which misses the goal of one; 8.7 KiB for each
replica; lag p99 58 ms. Twelve stores cost about as much with 3,000 ranges, so what is left is the waking, not the ranges.

**40,000 commits/s is the edge, and is not held reliably.** One run committed 39,959 a second with a lag p99 of 209 ms.
The other collapsed: 16,531 a second, 5.9 s of lag, 9 elections and 12,396 live transactions rolled back. We did not find
what tipped it. Of five earlier runs with various settings, one held (212 ms) and four committed 22,000 to 36,000 with 0.9 to 3 s.
Past the edge, locks live longer, more transactions conflict and start again, and the load feeds itself.

At that rate the loop is busy nearly nine tenths of the time. In profiles, about half of it is etcd/raft and what drives
it, mostly allocation and cache misses, with no single peak. Sharing the replicas among several goroutines is the way
on. It was not tried.
