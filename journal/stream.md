# The stream from store to capture

The budget: 400 stores, 150,000 ranges and a watermark from each store every few tens of milliseconds, so
nothing periodic may cost anything per range. [`docs/stream.md`](../internal/store/publisher/doc.go) describes the result. These are
the choices behind it. The alternatives here were rejected on paper, and were not built.

**A span that follows a store has no timestamp of its own.** The usual span frontier forwards each span, which
is 12,500 tree updates for one watermark of a dense store. Ours keeps stores, and only lagging spans, in its heap.
The checkpoint of a sub-span walks that same heap from the oldest until it meets a store that has a span there,
so filtered cursors need no index of their own.

**Subscribe to every claim, and cancel nothing.** The plan was to follow the highest claim, cancel the others and
ignore their frames by generation. That needs a lookup for each change, to learn its generation, and late
cancels are a classic way to kill a successor. But a deposed leader's changes are still committed changes, and
each subscription is a gapless continuation of what capture already has. So all changes are taken. Generations
remain only on events, and claims only pick whose watermark counts.

**Hand over key by key.** A catch-up usually holds one snapshot, and buffers live commits until the scan is
through. A slow reader then pins the snapshot, and a busy range overflows the buffer and starts again, perhaps
for ever. Our scan takes a fresh snapshot for each step. Commits behind its position go straight out, and those
ahead are forgotten, since the next snapshot has them. They are held only while a step is on the disk.

**Not simply short ones first.** Under pressure, the ranges just dropped have the shortest gaps, and would starve
the one that holds the checkpoint. Scans take the shortest and the longest by turns. For the same reason,
catch-up and live bytes are counted apart: with one account, a long catch-up would get every live range dropped.

**Drop lazily.** All live ranges that do not lag are equally far ahead, so there is nothing to rank. A range is
dropped when it commits into a full buffer, and idle ranges stay live. Capture subscribes again only when it has
read that far, so a paused one queues no scans.

**History is unary calls, not a stream.** A call does one step and returns what is left. The store keeps nothing
for a reader, a lost answer is simply asked for again, and an audit's sums cannot count anything twice.

## Costs

From the benchmarks in `internal/frontier` and `internal/lab/streamtest`, on a shared and loaded 32-core machine.
They are the two cores in one process, without sockets, at 150,000 ranges.

| | |
|---|---|
| A watermark through both ends, 12 stores of 12,500 leaders | 0.57 µs |
| The same, 400 stores of 375 | 0.54 µs |
| The checkpoint of half the keyspace | 1.5 µs |
| 3,000 leaders fail over, with nothing to scan: all stores' work and capture's together | 33–41 ms |
| A 250-byte change in the store, encoding the frame included | 1.7–2.5 µs |
| The same in capture, decoding the frame included, up to delivery | 0.5–0.7 µs |

The failover is slower than we hoped: the profile is B-tree lookups among 150,000 keys, about five for each range
in capture. It is still small beside the time that it takes to notice a dead leader, so we left it.

## Tests

The random test found [one bug](bugs/split-at-shard-edge-froze-the-checkpoint.md) in its first 500 seeds, and none in
20,000 after the fix.

We then undid fourteen of the rules by hand, one at a time. The tests caught eleven. The three survivors were a
watermark read after a later event, a merge that kept the higher of two starts, and a position inside a key that
leaked to the other half of a split. Each now has a test of its own, which fails without the rule.

On three real stores, at 40,000 small changes a second, a consumer on a new capture node read a backlog of 2.9
million from the stores at 7.4 times the live rate (`bench --scenario stall-new-capture --rate 400 --stores 3
--ranges 300 --duration 60s`, on a shared 32-core machine with a load average over 150). A backlog of 150 million
was not tried here.
