# Making a quiet cluster quiet

**Problem.** A store of a large cluster cost nearly as much with no load as with a light one, and 400 stores could not be started on 32 cores.
The cure had to leave a quiet cluster's first commit, its checkpoint and failover no slower.

## What an idle store did

We counted each socket's segments with `ss`, and each thread's time and wakings from `/proc`. The cluster had 40 stores with 16 peers each, 6,000 ranges,
three control nodes and two capture nodes. It ran on four cores of a crowded virtual machine, so the counts are sound and the times are high. These are single runs.

| For each store, a second | Before | With beats and rests |
|---|---|---|
| Fences | 13 | 4 |
| Frames to peers | 450 | 64 |
| TCP segments to peers, with receipts and ACKs | 779 | 173 |
| … to control | 55 | 16 |
| … to capture | 25 | 9 |
| Ticks | 50 | about 6 |
| Times that one of its threads was run | 1,506 | 566 |
| Cores | 0.066 | 0.020 |

Syncs were no part of it, and walks over all replicas about a thirtieth. Two things were.

- **Each fence cost four frames for each pair of peers:** a probe and an echo, both ways. A connection carries frames in one direction, so most frames drew an ACK of their own too.
  One pushed lock or one fresh read made a store take fences at its busy pace for a second.
- **Waking costs more than working.** Over half of an idle store's time was in Go's scheduler and its `sysmon` thread, which naps in steps of 20 µs after each waking.

## The least that the promises need

A checkpoint passes a commit only when every store has a later fence, and a quorum of each range has supported its leader since. So each advance costs each store one message from the oracle,
one to each capture node, and one from a follower in each of its eight copysets. Nobody needs an advance while nobody commits, except that checkpoints must keep coming.
Nobody needs to notice a dead store either, until a commit waits for it. So the floor is about 11 messages for each store and advance, and the number of advances may follow the load.
We send 19: every peer is told, since that frame is also the sign of life.

## Options

| | |
|---|---|
| Longer intervals | Not built. A quiet cluster's lag is its interval, and a peer's patience is twice that more |
| Stores stay quiet until they see traffic | Not built. A commit touches two or three stores, and its checkpoint needs all the others |
| Leases, so that an idle leader needs no confirmation | Not built. An answer would depend on clocks |
| **The oracle's node gives all stores one fence when a client has taken a timestamp** | Chosen. It is the one place that sees every commit |
| Each beat goes only one way round each copyset | Not built. It would halve the frames again, but one slow follower would then cost a beat, and peers would be heard half as often |
| One connection for both directions | Not built. Linux holds an ACK for 40 ms at most on a fast link, so at rest only half of them could ride on a frame |

## The rules

**Beats.** A store asks for its next fence as soon as it has the last. The oracle's node holds the requests, and answers all with one timestamp, taken after they arrived.
The gap is 250 ms if no client has taken a timestamp, 10 to 100 ms by the cluster's size if some have, and 5 to 50 ms once there is a timestamp for each store in a gap.
Up to four beats are saved up, so a transaction in a resting cluster gets one straight after each of its timestamps. A store hurries the next beat while a request waits for a fence, or a lock may have to age.
The oracle confirms its own term once for each beat, and no longer once for each store. A store whose beat is overdue asks all control nodes for a timestamp, as it always did.

**A frame vouches for its sender's highest fence.** No echo is needed, so frames that cross confirm each other's stores, and a pair of peers exchanges two frames for each beat.
A store sends a fence to a peer unless both have vouched for it to each other, and answers a probe unless it has vouched for that fence already. Stores whose fences differ thus still get their answers at once.

*Why that is safe.* An echo proved two things about a fence F. The voter's grants stood at some moment after the oracle had handed out F. And the voter knew F, so its next vote would bring F to any new leader, which gives its locks a higher
`min_commit_ts`. A frame that names F as its sender's highest fence proves both, since the sender cannot know F before it exists. It does not matter who told it. The conditions are those of an echo: no frame may be missing since the peer last sent all its grants, and the frame must be
sealed at the end of a turn, after that turn's withdrawals. A restarted voter begins with a new timestamp. Reads still need the echo of a round, because their moment is not a timestamp.

**A peer that has answered owes nothing.** Each beat says how long the next may take. Until then a peer that has vouched for the fence, over a link that works both ways, counts as silent for only 40 ms.
So silence counts from the first unanswered beat, and a commit's own timestamp brings that beat. If the beat is overdue, the peers are probed every 100 ms, as before. Suspicion only starts elections, so this cannot make an answer wrong.
The price is that a store which dies in a resting cluster is missed up to 250 ms later, if nobody writes meanwhile.

**A resting store is not ticked.** It gets one tick before the input that ends its rest. Whatever we have forgotten to count as work still gets a tick with each beat.
The node's other periodic chores wake at multiples of one interval, and the watermark for control goes with the next report.

## What went wrong on the way

- **Vouching hid a slow store.** One that hears its peers 300 ms late, and the oracle on time, vouches on time and still holds the checkpoint. So an answer must also echo the round of the beat before.
- **The cluster did not rest.** Capture's check of its lag and the web page's clock each took timestamps, and so did `bench`, twenty times a second. The first now asks only when the checkpoint looks late, and control's own requests say that they only want the time.
- **A watermark came a whole beat late** when all peers had vouched before the store's own fence arrived, since no further input ended a turn. A new leader's range also waited for the next beat.
- **One first commit in fifty took over 60 ms** in the simulation. We blamed locks that [go ahead of the fence](calm-lag.md), and turning that off changed nothing. Its timestamp was just over 250 ms past the last fence, so it waited for a tick, which a resting store did not get. It now waits for the fence.

## On 32 cores

These are single runs on a machine that ran nothing else, of `e011a5a1` with and without this change. The first has `bench --scenario quiet --racks 13 --rate 8000 --duration 15s`.
The old build's run of it lost 29 core-seconds to the host and was overloaded, so its lag is worse than [in earlier runs](past-runs.md#a-hundred-stores-on-one-machine), which had about 300 ms.

| 100 stores and 37,500 ranges | Before | After |
|---|---|---|
| Seconds to split and scatter | 47 | 28 |
| Committed of 8,000 a second | 7,298 | all |
| Lag p50 / p99, ms | 631 / 1,512 | 122 / 207 |
| At rest: cores for each store | 0.099 | 0.023 |
| … its frames a second | 486 | 64 |
| … the whole machine's TCP segments a second, for each store | 1,108 | 284 |
| … cores for control / for capture | 1.65 / 0.33 | 0.57 / 0.08 |

| `bench --scenario rack-loss --duration 10s`: lag p99, ms | Before | After |
|---|---|---|
| Calm | 67 | 56 |
| The rack falls silent | 419 | 371 |
| It returns | 144 | 235 |

**400 stores still did not get their 150,000 ranges.** They were ready in 3 s, but had only 30,000 ranges after 280 s, with the machine nine tenths busy and some steps refused for 20 s.
We then removed three causes, and have yet to repeat that run.

- Every split and election hurried a beat, so the cluster never rested.
- Control listed all stores, under a lock, to check each step against the permits. That was a fifth of the time of the node that ran the scatter.
- **A scatter began all its moves at once,** thousands of them. While a move lasts its six stores are peers, so we reckon that each store had about a hundred. Beats cost more, which made the moves last longer.

| Moves at once | No limit | 256 | **128** | 32 |
|---|---|---|---|---|
| Seconds to scatter 4,000 ranges over 64 stores, on four cores of a crowded machine | 56 | 43 | 25 | 22 and 25 |

We chose the larger of the two best, since on a real network each step takes longer. The profile of a scatter is flat, so what remains is its number of steps: about 14 for every four ranges.
Larger chunks would save up to two fifths of them, but would put more of a [hot run of keys](scale.md) on one copyset.
