# Reading a shard from two nodes

## The problem

With [the log of decisions](the-join.md) on, no single store holds the checkpoint. But a reader's lag cannot be shorter than a stall of the one capture node that it reads.
When all roles stalled, lag p99 was 579 ms against a target of 150, although the join itself waited for at most 60 ms of a run. A silent node cost Go a second, and Python and Java two.

## How two streams become one

In commit order every node sends the same changes in the same order. Only the cuts between batches and the timestamps of the checkpoints differ. So a count of changes names a place in every node's stream, and a digest proves it.
The reader keeps both for what it has handed out, and for each stream. It takes something from a stream only once that stream has had exactly what was handed out.
The feed is thus at every moment a copy of what one node has sent, which is why no promise needed a new rule. If the digests differ, as they may across a restore, the reader resumes from its position, and the usual check gives the verdict.

A batch that ends in a checkpoint is not hashed for this, since the checkpoint has its sum. So a trailing stream costs the reader its bytes and little else.

The race is for each shard, below the merge. One above the merge would need a whole second set of nodes that is free of stalls, and with six shards there seldom is one.
The price is that a shard's stream has no evidence in its histories. So a second stream of a merged feed is taken only if its node is in the same timeline both before and after it has admitted the stream.

## When to read two

| Design | Why not |
|---|---|
| Always two | It doubles every reader's traffic on quiet machines too, and adds load to a node that is saturated. It is there as a setting |
| A second stream of checkpoints alone, which is told to send the changes when it leads | The least traffic, but it needs a new call, and the second node still reads and sums every change. Not built |
| Leave the late node at once | Each stall then costs the time to notice it and an admission, which takes two answers from control |
| **Open a second when the first is late, and keep each while it is sometimes well ahead** | Chosen. It is one stream on quiet machines, two among stalls, and one on the better node when the other is saturated |

These rules keep slowness from making more work.

- The reader first asks the other node for its checkpoint, which costs no call to control. A checkpoint that is stuck everywhere opens nothing.
- A reader that is slow itself, or over five seconds behind, opens nothing. A catch-up would otherwise scan the stores twice.
- If two streams stay late for two seconds, one is closed, since the reader's own link may be too narrow for both. A second stream that did not help doubles the rest before the next, up to 30 s.
- Lateness is judged mainly by arrivals. Timestamps leap ahead of the clocks when the oracle changes, and then stand nearly still, which is just when a lost zone needs the second node.

In key order the streams differ in their order, so a count names nothing. Each stream instead has the set of changes that the other has brought first, and a checkpoint is taken only if its sum is that of what was handed out.
That needs every change above the checkpoint to be hashed and remembered a second time, so no second stream is opened while those are over 262,144, or in a capture node that merges for others.

## Python and Java

A second stream would double the parsing, which is what limits Python. So both clients only leave sooner. When bytes are overdue they ask another node for `/healthz`, and then their own, and leave if only the other answers.
That needs nothing new from the node, and a quiet feed or a fault of the reader's own link makes nobody leave. Leaving after a short silence alone would have sent a reader to a frozen node at each stall of the good one.
It does not help them against a node that is saturated and still answers, unless that node is only one of the shards that their own node merges.

## Figures

Three stores took 500 commits a second with the log on, and only the two capture nodes stalled, for 30 ms at the median. These are single runs on a busy machine.

| Second stream | Lag p99, ms | The checkpoint's greatest age | Cores of capture |
|---|---|---|---|
| Never | 295 | 449 | 0.87 |
| When late | 18.7 | 67 | 0.96 |
| Always | 10.1 | 57 | 0.96 |

### When all roles stall

These are from a 32-core EPYC, as the medians and ranges of three runs. Each run had 16 cores, 48 stores, 2,400 commits a second, round trips of 4 ms, two capture nodes and the log on. All histories were clean.
The two halves of the machine differ: `always` ran on the half whose median commit is up to 60 ms longer, which flatters its lag.

| Stalls' median | Second stream | Lag p99, ms | p99 from start to checkpoint | Sent to readers, against `never` | Cores of capture |
|---|---|---|---|---|---|
| 30 ms | Never | 172 (148–238) | 526 (505–738) | 1 | 0.69 |
| | When late, **with the flaw below** | 249 (166–330) | 595 (530–618) | 1.05 | 0.64 |
| | Always | **46** (45–56) | 635 (563–838) | 2.0 | 0.54 |
| 3 ms | Never | 65 (47–67) | 209 (203–212) | 1 | 0.68 |
| | When late, with the flaw | 39 (15–41) | 211 (206–271) | 1.4 | 0.69 |
| | Always | 3.9 (3.4–8.0) | 226 (225–265) | 2.0 | 0.68 |

Two streams cost capture no CPU that shows at this load. On the quiet reference load the default sent no more than `never` (249 against 253 MB), and capture took 2.13 cores against 2.20.
With the log off and stalls of 30 ms, the default sent 1.6 times as much and lag p99 stayed at 948, since the stores hold the checkpoint there. So that traffic is mostly wasted.

**The flaw.** With the log on, the default opened hardly any second stream. A node described itself by its frontier, which among stalling stores is far behind what it serves, so the other node never seemed ahead.
The first figures above had not shown that, because no store stalled in them. A node now also says how far it has joined.

With that mended, and stalls of 30 ms, the default meets the target of 150 ms in all of six runs, three on each half of the machine.

| Second stream | Lag p99, ms | p99 from start to checkpoint | Sent to readers, against `never` | Cores of capture |
|---|---|---|---|---|
| Never | 281 (196–583) | 647 (602–805) | 1 | 0.60 |
| When late | **53** (11–127) | 523 (511–578) | 1.9 | 0.65 |
| Always | 17 (11–45) | 602 (525–641) | 2.1 | 0.61 |

So among such stalls the default is nearly always on two nodes, and on quiet machines it is on one.

### On 144 stores

That build, with the flaw, had a lag p99 of 380 ms at 90,000 commits a second, all from one spell in which both nodes of one shard lost 40% of their time. In those five seconds their joins waited for parts for 0.7 and 1.4 s, with 15,578 and 34,316 late parts.
The other shard's nodes heard the same stores, and had 183 and 174. So the parts were not late from the stores. A saturated capture node reads the log's one stream before it gets round to 144 streams of parts, which bring 15,500 frames a second.
A second node cannot help when both are saturated. Fewer frames would, and so would a third node for each shard.
