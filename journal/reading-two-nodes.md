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
