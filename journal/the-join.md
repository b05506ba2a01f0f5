# The join

## The problem

The checkpoint is a minimum over all leaders. On 48 stores that stall as shared machines do, lag p99 was 1,129 ms, and on 400 real ones it was 2,463 ms
although nine stores in ten were within 47 ms of the newest. No tuning of the stores helps, because some store is always the last.

The log of decisions makes the oracle's stamp the commit point. This entry is about the other end: how capture turns stamps into a checkpoint. [The manual](../internal/capture/join/doc.go) has the rules.
A crude trial had shown the gain, and a review of that trial had found what made it unsafe.

## The risk that was timed first

Every capture node must read every decision and hear of every part, or it cannot know that a transaction has nothing in its shard.
At 250,000 commits a second with two parts each, that is 750,000 records a second on each node, and more shards do not help.

**The roofline.** A decision is about 16 bytes on the wire, in seven varints, and takes some 30 ns to decode. Each of its parts needs one lookup. If that lookup is one miss of the cache,
at about 80 ns, a commit takes 190 ns and the load takes 0.05 cores.

| Design | A part with no key in the shard costs | Cores at that load |
|---|---|---|
| The trial: a map from the transaction's name to its parts. Every node got all changes, and filtered them after the join | Its whole size on the wire, an allocation and a map entry | Not timed. It is also unsafe, since a writer can send two parts of one name |
| A map from store, incarnation and serial, with a header for each part | About 12 bytes, an insertion, a lookup and a deletion | Not built. Three misses for each part would make about 0.15 |
| **Dense serials.** A frame covers consecutive serials, and lists one size for each. A part is found by its store, a search among that store's few frames, and an index | One byte, and one lookup | **0.10** |

`BenchmarkFullLoad` has 400 stores of uneven load, one commit in a hundred dropped, values of 100 bytes, and stores that send their commits a second late.
It includes decoding and the comparison. These figures are from a busy 2.8 GHz Xeon.

| Shards | Cores | For each of the 750,000 records | Memory |
|---|---|---|---|
| 1,000, which leaves only the fixed cost | 0.10 | 128 ns | 5 MiB |
| 6 | 0.19 | 255 ns | 19 MiB |
| 1 | 0.65 | 862 ns | 90 MiB |

So the design passed, at twice the roofline. With one shard, copying and hashing the changes take most of the time.

## Choices

**Guards are in the log itself.** The trial sent a guard's span on the stream of parts, so a lost frame made capture blind. Now a guard can be missed only with its batch.

**Decisions are joined as they arrive, and not when the checkpoint reaches them.** The plainer design queues batches until the join may go on. After a gap the join waits for the frontier, which is seconds behind at size,
and the queue would hold all decisions of the cluster for that long: about 75 MB. A node that then dropped the queue for want of memory would be blind again, for ever.
Joined at once, a decision leaves only the shard's own changes, and a hole for each part that is late.

**The comparison is by hash, for every change.** The first plan compared the count and digest of each seal. That fails, because two-phase commits and the repeats of a catch-up come only from the stores,
so the two sums need not agree. A ledger instead keeps the hash of each change above the frontier, in pages of 32 ms that are dropped whole. It names the key of a missed change at once.
It also lets the join leave out a change that a store has already delivered.

**Parts go at the pace of votes.** The trial sent parts every 20 ms and held each vote for a whole period, which took the median commit from 92 to 107 ms. Without any pacing, lag p99 was 31 ms,
since a store sometimes stalled between its vote and its part. Now the goroutine that writes to the oracle first hands over the parts. A part's arrival already causes such a message, so the part
usually leaves while its lock is replicated, and only a vote that would still overtake its part waits, for 1 ms. With stalling stores, 12 of 137,584 decisions came before a part.

**A switch from shadow to on waits for the frontier.** What was joined in shadow has not been delivered, so the first checkpoint must not build on it. The random test has this case.

**One log, and readers that hold back.** Feeds with previous values could have had a log of their own at the frontier, for twice the disk. Instead a cursor can be told to stop at the frontier in the one log.

## Wrong guesses

- A cursor took "the pending set is sealed beyond me" to mean "read the log again". With the log ahead of the stores, a reader in a gap then spun. The cursors' random test found that as soon as it ran behind a join.
- Holding every feed with previous values at the frontier would have stopped `order=key` feeds while a range has no quorum. Those are not held, and postpone a change whose store has yet to apply it.
- The first metric of the checkpoint's age used only the node's clock, and was negative after a start, when timestamps are ahead of the clocks.

## What it gains

Times are in ms, as the median and range of three seeds, with the builds run in turn on a 32-core EPYC. Each run had 16 of the cores, 48 stores, 1,920 ranges, 2,400 commits a second,
round trips of 4 ms and one capture node, for 22 s. Nodes were stopped and continued for times with a median of 30 ms, and lost from 1% to 72% of their time. All histories were clean.

| Stores stall | c8955f36 | The log on | Target |
|---|---|---|---|
| Lag p99 | 1,129 (1,027–1,346) | **2.4** (2.1–5.7) | 25 |
| The checkpoint's greatest age | 1,310 (1,297–1,533) | **109** (105–124) | 150 |
| p99 from start to checkpoint | 1,324 (1,149–1,612) | **501** (475–582) | Half |
| Commit p50 | 101 (83–118) | 102 (97–107) | |
| Commit p99 | 541 (458–699) | 501 (475–582) | 1.15 times |
| Cores of capture, control and stores | 0.24, 0.92, 9.06 | 0.36, 1.03, 9.23 | |

| Control and capture stall too | c8955f36 | The log on | Target |
|---|---|---|---|
| Lag p99 | 1,265 (943–1,662) | 579 (193–590) | 150: **missed** |
| The checkpoint's greatest age | 1,844 (1,493–1,884) | 867 (655–974) | |
| p99 from start to checkpoint | 1,833 (1,368–1,971) | 984 (816–990) | |
| Commit p99 | 704 (673–1,082) | 810 (722–946) | |

Lag counts from the writer's answer, which now mostly comes after the checkpoint. So the honest gain is the one from start to checkpoint, 2.6 times, and what is left of that time is the commit itself.

The miss is not the join's: it waited for parts for at most 60 ms of a run, and was blind once, for 1.4 s. The one capture node and the oracle each stood still for up to several hundred ms,
and a consumer's lag cannot be shorter than a stall of the only node that it reads. The cure is to read each shard from two nodes and take the first, which [was built later](reading-two-nodes.md).

### On quiet machines

The reference load, on all 32 cores, for 10 s. The two builds' generators differ, so the column with the log off is the fair comparison.

| | c8955f36 | The log off | The log on |
|---|---|---|---|
| Lag p99 | 8.6 (7.5–18.1) | 7.9 (7.9–9.1) | 0.0 |
| The checkpoint's greatest age | 24 (23–49) | 25 (23–30) | 13.5 (13.3–14.6) |
| From start to checkpoint, p50 | 18.1 (17.7–19.5) | 18.9 (18.9–19.1) | 17.4 (17.2–17.8) |
| From start to checkpoint, p99 | 25.8 (23.9–39.5) | 26.1 (25.9–27.6) | 26.6 (26.6–28.4) |
| Commit p50 and p99 | 14.9, 21.0 | 15.5, 21.7 | 17.4, 26.6 |
| Cores of capture, control and stores | 1.67, 2.94, 9.32 | 1.67, 3.00, 8.36 | 2.19, 3.47, 8.99 |

Here the log gains nothing that matters. It moves about 5 ms from the lag into the commit, and takes 5% more CPU than c8955f36, and 12% more than the same build with the log off.

With only two-phase commits at the same load, from c8955f36's generator for both builds, the log stays idle and the join blind. p99 from start to checkpoint was 61 (54–111) for c8955f36 and 75 (58–97) with the log on,
the medians were 40.1 and 40.5, and the nodes took 10.7 cores in both. The ranges overlap, so three runs cannot say that it is no worse, nor that it is.

A first attempt at that comparison collapsed, at half the rate and with commits of 9 s, and I took it for the guards' doing. Crossing each generator with each build's nodes showed that
the new generator alone was the cause: in two phases it took three times the CPU.

### With a frozen store or rack

The 48 stores again, with no other stalls. A rack is 12 of them. The figures are for the 10 s in which the rack was frozen, or the 3 s in which the store was.

| | Rack: c8955f36 | Rack: the log on | Store: c8955f36 | Store: the log on |
|---|---|---|---|---|
| Lag p99, whose target is 50 | 549 (520–854) | **4.3** (3.9–48.6) | 512 (478–841) | **7.1** (6.9–20.2) |
| The checkpoint's greatest age | 753 (703–1,000) | 122 (92–200) | 620 (551–949) | 113 (100–205) |
| Commit p99 | 435 (433–573) | **2,253** (2,106–2,317) | 239 (204–589) | **1,699** (1,017–2,043) |
| p99 from start to checkpoint | 685 (641–997) | **2,255** (2,104–2,319) | 627 (583–1,059) | 1,017 (435–1,698) |

So the lag met its target, and the time from start to checkpoint got worse, which is why the two are always given together. Each build ran with its own generator, and the new one's client then waited
for up to 3.2 s before it gave up a silent store. That was the cause, as the next table shows.

### One build, with the log off and on

These are from after the client was mended, with [readers on two nodes](reading-two-nodes.md) and [a bridge between oracles](bridging-oracles.md). They are the medians and ranges of three runs each, in turn, on a 32-core EPYC with 48 stores, in ms. All histories were clean.
The rack and the store had 16 cores each, at 2,400 commits a second and with round trips of 4 ms, for the first 6 and 4 s of the fault. The zone had all cores, at 18,839 a second, and took the oracle and a capture node along.

| | Log | Lag p99 | Greatest age | Commit p50 | Commit p99 | p99 from start to checkpoint |
|---|---|---|---|---|---|---|
| A frozen store | Off | 439 (404–497) | 560 (498–590) | 102 | 194 (182–215) | 562 (510–640) |
| | On | **19** (16–43) | 127 (110–157) | 120 | 211 (195–238) | **222** (193–238) |
| A frozen rack | Off | 612 (606–673) | 729 (708–770) | 66 | 691 (671–760) | 753 (746–824) |
| | On | **13** (6–20) | 128 (122–146) | 80 | 737 (697–750) | 737 (697–750) |
| A frozen zone, first 5 s | Off | 847 (372–1,017) | 966 (869–1,076) | 25 | 876 (685–1,127) | 1,071 (964–1,219) |
| | On | **65** (58–85) | 528 (470–581) | 29 | 698 (674–1,077) | 712 (711–1,080) |
| The next 3 s | Off | 29 (28–131) | 50 (49–159) | 23 | 56 (52–104) | 69 (68–182) |
| | On | 7.6 (5.4–11) | 53 (45–55) | 26 | 60 (54–69) | 57 (56–66) |

So the commits of two seconds were the client's, and the log adds 3 to 18 ms to the median commit. With a lost rack, the time from start to checkpoint is that of the commits which wait for an election, with or without the log.
The zone's writes resumed after 929 ms (406–1,388) with the log off, and 960 (270–1,412) with it on, against a goal of 2 s. The earlier figure of 4.3 s was the client's too.
With the zone lost, capture took 1.7 cores with the log off, and 2.75 with it on.

### On 400 stores, in shadow

One run, with 12 capture nodes on shared hosts of four cores, at 250,000 commits a second. It had an overload, a frozen oracle and a lost rack. **No node found a difference.**
But the run showed two faults that 48 stores had not.

- **One lock was too few.** Each store's two streams took the core's lock for every frame, and a batch held it for milliseconds. A dump of goroutines had 386 waiting there, of which 112 were the frontier's own streams.
  So from 0.5% to 20% of the parts came after their stamps, the join waited for parts for up to half of the time, and one node's frontier fell 18 s behind. The benchmark of the core could not show that, since it has one goroutine.
  Streams now leave their input in an inbox. That has one trap: the join must hear of a span's changes before it hears how far the span is resolved, or a two-phase commit in the inbox would seem late.
- **Frames with a dropped part stayed too long.** They expired by the frontier, which was late, and filled their share of the memory. Nothing that was needed was lost. They now expire by the log's time.

A capture node took 1.37 cores in shadow, and 0.83 in a later window with the log off and a fifth less load. In its profile the core had 19% and the stream of parts 15%, at 10,400 frames a second.
Putting the parts into the frames of the first stream would save about a tenth, but each vote would then wait for its store's next watermark. That was not built.

### On 400 stores, with the log on

A later run had the inbox, and capture hosts of six cores. Again no node found a difference, and 8 to 31 parts a second were late, where up to 100,000 had been. The join waited for parts for 4% to 11% of the time.
**But the gain was small.** From 55 to 75 s the checkpoint's median age was between 250 and 350 ms, against the frontier's 500 to 750, and both had a p99 between 1.5 and 2 s. In the steady window lag p99 was 6.5 s, and the median commit took a second.
For 82% to 96% of the time the join was waiting for the log's next batch. So the log came late from the oracle, and why is not known. The run then lost a zone, after which the frontier stood still at a range that reported no quorum, and so did the join.

The share of the memory for parts stayed full, because a frame is kept whole for one dropped part. That cost nothing that could be seen.

### A saturated store's parts

A part was handed to its streams before its vote, but nothing made the vote wait until those goroutines had run. Now a vote waits while any stream has yet to send its part, unless that stream is inside a send, where it may be waiting for capture.
On twelve stores that lost their time in slices of 3 ms, on an overloaded machine, two runs each had 278 and 243 late parts before, and 187 and 181 after, of about 86,000 stamps on four capture nodes. The join waited for parts for 0.64 and 0.49 s before, and 0.47 and 0.30 s after.
Lag and commit latency did not differ. So it removes about a third. The rest is presumably the writer goroutine of gRPC, and capture's own delay in reading. To wait for a stream that is inside a send would let one slow capture node delay every commit.

`shed_total` now counts a part only when a stamp asks for one that was given up, so frames that are kept for a dropped part no longer show in it.

### Has it earned the default?

Not yet. It wins clearly among stalling stores, and when a store, a rack or a zone is lost. It gains nothing on quiet ones. On 400 stores it has been right, but not yet fast.

The log [later became the default](the-logs-default.md) from 32 stores.

## One slow part kept a whole frame

On 400 stores, all twelve capture nodes twice stood still together, for three seconds in an overload and for four after a lost zone. Each time `shed_total` rose by the same amount on every node.
We first blamed one starved store's stream of parts, but no store had discarded any. A frame has about fifty parts, and was kept until the last had its stamp. Under stress nearly every frame has a slow one, so the 55 MB for parts held only about two seconds of frames.
A part that was stamped later than that had been given up, and the join then waited for the frontier, just when that was furthest behind. We had seen the full memory in two earlier runs, and had called it harmless.

| Option | Why or why not |
|---|---|
| More memory | It takes 26 MB for each second, and the default budget has 12 |
| An entry for each part | That is the design which was too slow, above |
| Log the drops too | A part that is merely slow would still keep its frame |
| **When memory is short, the oldest frames keep only their undecided parts** | Chosen. Such a frame takes about 400 bytes beside those parts, where it took 2,700 |

A part now also waits fifteen seconds for its stamp, and not five, which was no longer than the oracle itself waits for a last vote. `BenchmarkFullLoad` is unchanged, at 0.19 cores for six shards.
