# The queue in front of the log of decisions

**The question, which only separate machines could answer.** On 400 stores a batch took 134 ms to become durable, and 820 ms on a slow machine. On loopback it takes 4 ms. Where does it wait?
The candidates were the oracle's own disk, the fan-out to twelve capture nodes, the connection that the batches shared with the oracle's rounds, and TCP's own limits on that connection.

**The answer.** It waited in the way out of the oracle's machine, behind the fan-out to capture. The other two control nodes now send that.

## How we knew

The readings of [the run at size](runs/400-stores-log-on.txt) already said most of it, once they were put side by side for every five seconds.

| The oracle's machine | Stolen | It sent | The process that forwards its packets | A peer received | Durable after |
|---|---|---|---|---|---|
| The good one | 12 to 20% | 69 to 74 MB/s | 0.63 to 0.65 cores | 8 to 9 MB/s | 115 to 152 ms |
| The slow one | 43 to 49% | 55 to 60 MB/s | 0.48 to 0.52 cores | 4 to 5 MB/s at one of them | 981 to 1,271 ms |
| The slow one, a little later | 15 to 19% | 69 to 82 MB/s | 0.64 to 0.68 cores | 8 to 10 MB/s | 420, and then 161 ms |

That process has one thread. With the stolen time added, it was busy for 75 to 95% of the time, so the machine could send little more than it did. Two thirds of the bytes were for capture, and went out as twelve bursts at once.
A peer needs 8 MB/s, and as one of fourteen streams it got little more than a capture node's 4.

`BenchmarkCrowdOnHosts` then ran on 19 shared VMs: three control nodes of 8 cores, four hosts with 100 **simulated** stores each, and twelve followers of one core. It offers 250,000 commits a second for 12 s.
Each row is one run. The oracle's machine and its stolen time differ from run to run.

| Build | Stolen | The oracle sent | Durable after, mean | Vote to stamp at the store, p50 / p99 | A batch's age at capture, p50 / p99 |
|---|---|---|---|---|---|
| Before | 19% | 67 MB/s | 27 ms | 88 / 278 ms | 39 / 106 ms |
| Before, with CUBIC in place of BBR | 29% | 69 | 56 | 635 / 1,843 | 79 / 268 |
| Before, with a connection for the copies alone | 3% | 69 | 13 | 55 / 99 | 21 / 54 |
| Before, with no capture node | 5% | 24 | 13.5 | 56 / 103 | |
| The peers relay | 7% | 24 | 9.9 | 48 / 82 | 15 / 43 |
| **Before, with control's links capped at 60 MB/s** | 2% | 74, before the cap | **580** | **860 / 1,581** | **680 / 1,442** |
| **The peers relay, with the same cap** | 4% | 24 | **14** | **54 / 88** | **23 / 42** |

So a calm machine with few peers does not show the 134 ms. A link as narrow as the slow machine's does, with the oracle's own sync still at 2.3 ms.

**Our wrong guesses.** We suspected BBR, whose window was only about twenty packets, but the senders were never short of it. We also took control's late timers for a lock or the collector.
In that run's steady minute the two oracles woke more than 64 ms late twice in about 1,000 samples. Two samples make a p99.9, and cannot make a mean of 134 ms.

## The cure

| Option | The oracle sends | Why or why not |
|---|---|---|
| Fewer bytes for each stamp | 50 MB/s at best | Half of them are the tags, which protect delivered commits when control's disks are lost. Shorter tags would collide |
| Each shard gets only its own stamps | 40 MB/s | The oracle would have to know each part's keys. It still grows with the capture nodes |
| Capture nodes pass batches on | 28 MB/s | One slow capture node would delay others |
| The peers publish in the oracle's place | 24 MB/s | They must first be told what is durable, which is a further hop. A follower cannot tell a silent peer from an idle log |
| **The oracle names each durable batch, and the peers send it ahead** | 24 MB/s | Chosen |

A batch never changes, so it is safe to send before it is durable. A peer sends it as soon as it has synced it, while its receipt is on the way to the oracle. The follower uses it only once the oracle has named it.
So the order and the durability still come from one place, and the model needs no change. The name also tells the follower that a peer is late. It then asks the other peer too, and then the oracle, and keeps whichever answers first.

A fixed time limit would not do for that. A peer that takes 30 ms for each batch, with batches 25 ms apart, is never late for one and falls behind for ever. So a follower adds up its waits, less half of the time that passes.
The limit doubles with each change, since it may be the follower's own link that is slow, and more streams would make that worse.

A batch of under about 300 commits still comes from the oracle itself, so a small cluster has no further hop and no further messages.
The copies now also have connections of their own. We could not measure a gain from that, but a round should not wait behind the megabytes of a node that catches up.

## Does the log pay on real machines?

**The question.** Stalls on one machine said that the log cuts the lag a hundredfold, but real shared machines are slow rather than stalled. From what size does it pay there?
Forty-eight real stores on shared VMs, and then twelve, with the log on and off in turn, are the least that can say.
