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
| Before, on other machines, twice | 4%, 14% | 68 | 8.0, 13 | 47 / 86, 54 / 108 | 15 / 28, 19 / 51 |
| The final build, in turn with those | 3%, 29% | 24 | 8.5, 20 | 47 / 83, 62 / 184 | 13 / 32, 23 / 99 |
| The final build, with one peer stopped for 300 ms in every 900 | 8% | 24 | 11 | 50 / 87 | 16 / 32 to 64, and none missed |
| The final build, with one follower's link at half of what it needs | 12% | 24 | 12 | 50 / 89 | 16 / 45 for another follower |

Of the 47 ms from a vote to its stamp, about 35 are our own pacing of the stores' messages, and the log adds 8.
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

## A starved oracle

With the link cured, the next limit was the one goroutine that counts the votes. Beside twelve busy loops on eight cores, a thread gets a quarter to a third of a core. That goroutine needed 0.4 to 0.5,
so it was busy for 96% of the time, and the stores' messages waited 300 ms for it. These runs are of the same benchmark, once each, with the busy loops on all three control nodes.

| Build | Stolen | The oracle's cores | Vote to stamp, p50 / p99 | Stamped, of 250,000 a second |
|---|---|---|---|---|
| Before | 5% | 1.44 | 1,999 / 5,505 ms | 218,000 |
| Before, with CUBIC | 7% | 1.40 | 795 / 2,048 | 239,000 |
| The peers relay. Ballots and messages are reused, and the tally sleeps 2 ms between its turns | 6% | 1.28 | 457 / 815 | All |
| The same on three threads | 5% | 0.97 | 971 / 2,621 | 238,000 |
| A transaction also leaves its ballot as soon as it has all votes | 13% | 1.23 | 373 / 1,188 | 248,000 |
| The same with the log off | 9% | 1.33 | 66 / 424 | All |

| Change | What it gains by itself |
|---|---|
| Reusing ballots | Nothing in `BenchmarkTally` (1,632 and 1,615 ns a commit), whose ballots are cold either way. With the reused messages and the sleep, the goroutine went from 0.50 to 0.38 cores on the VMs |
| Leaving the ballot at once, so that the next vote reuses it while it is in the cache | 955 to 745 ns a commit, twice each on a crowded machine |
| Three threads in place of eight | 2.6 to 2.1 cores on a calm machine, at the same latency. But each thread gets only its own share beside busy loops, so a starved oracle was twice as slow. Not taken |

**The oracle's CPU is not halved.** On calm machines it was 2.3 to 3.0 cores before, and is 2.2 to 2.6 now. Counting votes takes a fifth of one core, and took about half.
[Keeping rounds 4 ms apart](the-logs-queue-rounds.patch) gave 2.1 and 2.2 cores on two calmer machines, which we could not tell from the machines' differences, so we left it out. Nearly all the rest is spent on 70,000 small messages a second, each of which passes three goroutines in gRPC and takes a system call or two.
The next step would be a connection of its own for each session, which a few goroutines poll and write, as the stores do for their peers. From the profile we estimate that at a third of the CPU. It is not built.

## The office moves

When only the oracle's machine is slow, the cheapest cure is another machine. But a starved oracle once [made way for a node that was no better off](collapses.md), five times over. So it needs a measure that its own load does not change.

| Measure | Why or why not |
|---|---|
| How late timers are | In the run at size it was 1.2 ms on a machine that lost 40%, and 3 ms once that had the office. The office changes it more than the machine does |
| Stolen time | It misses other programs on the same machine |
| **The cores that the node uses, plus those that are idle** | Chosen. It would have been 3.5 on that slow machine, and 6.2 on the best peer. Nodes that share a machine, or are all starved, show no gain |
| **The round trip to its nearer peer, against that between the two others** | Chosen, for a slow link. It is ignored while the oracle is strained, since its own load then makes it seem remote |

The oracle moves for cores only if counting votes takes 60% of its time, and a peer could have half as many again. It moves for its link from 50 ms and four times the peers' own.
Either must last for 4 s, and a node does it once in two minutes at most. On the VMs, an oracle beside twelve busy loops moved after 6 s, and none moved when all three were starved.
A limit on a container's CPU does not show in that measure, so such an oracle stays.

## The oracle's packets

**The question, which only many machines can answer.** On 400 real stores a batch still took 80 ms to become durable, on a machine that lost 2% of its time. That machine passed 33,000 packets a second each way.
Four hosts of simulated stores had not shown this, so we guess that it takes many peers. Is the wait a queue of packets, and which messages can be made rarer at the least cost?

**The answer.** It is a queue, and answers that come only with the beats shorten it by a third. `BenchmarkCrowdOnHosts` ran on 148 shared VMs, with three **simulated** stores on each of 133, and 80 clients that took timestamps.
With so many peers, the process that forwards the oracle's packets was busy for three quarters of the time, and a batch took 40 ms where it had taken 8. Each row is one run of ten seconds, made with [this patch](the-logs-queue-packets.patch).
The oracle's stolen time matters more than any change, so compare rows that have about the same. Times are in ms.

| Design | Stolen | Durable after | Packets out, a second | The oracle's cores | A batch's age at capture, p50 / p99 | Vote to stamp, p50 / p99 |
|---|---|---|---|---|---|---|
| Before: answers every 25 ms, and with each beat | 4% | 40 | 38,600 | 2.17 | 57 / 114 | 101 / 166 |
| | 5% | 43 | 38,000 | 2.27 | 59 / 108 | 104 / 164 |
| | 15% | 55 | 35,700 | 2.08 | 68 / 193 | 116 / 259 |
| | 18% | 88 | 32,000 | 1.97 | 109 / 170 | 164 / 229 |
| **Answers only with the beats, every 50 ms** | 1% | 27 | 34,800 | 1.87 | 38 / 67 | 86 / 136 |
| | 2% | 27 | 34,300 | 2.04 | 40 / 70 | 91 / 148 |
| | 5% | 32 | 33,500 | 2.09 | 45 / 83 | 97 / 159 |
| | 12% | 42 | 30,800 | 2.01 | 56 / 130 | 116 / 216 |
| The same, but only while a batch awaits its sync | 14% | 48 | 31,700 | 1.93 | 63 / 222 | 119 / 330 |
| Answers every 50 ms, and votes every 40 in place of 20 | 2% | 26 | 31,500 | 1.95 | 38 / 79 | 96 / 157 |
| | 11% | 39 | 29,400 | 1.93 | 55 / 139 | 120 / 225 |
| | 22% | 59 | 26,400 | 1.84 | 74 / 174 | 141 / 281 |
| That, and beats every 100 ms | 1% | 20 | 27,500 | 1.95 | 35 / 79 | 91 / 150 |
| | 4% | 21 | 27,200 | 1.89 | 37 / 72 | 94 / 152 |
| | 16% | 38 | 25,000 | 1.87 | 43 / 183 | 110 / 299 |
| Answers every 50 ms, and beats every 100 | 27% | 67 | 25,300 | 1.82 | 66 / 344 | 136 / 469 |

We chose the second, though [400 real stores then showed no such gain](where-the-time-goes.md#the-full-size-again). It waits 12 ms longer for a batch and is still quicker, though on a network with room for the packets those 12 ms are a plain cost. Rarer votes gain nothing.
Rarer beats gain a little more, but they add 25 ms to the lag of every feed that waits for the stores.

**Our wrong guess** was that 11,000 fewer answers would be 11,000 fewer packets. Only 4,000 went. Stores and clients send sooner when they are answered sooner, so they fill most of the room that is made, and TCP acknowledges much of that by itself.
The oracle's CPU fell by 5%. To halve either figure, the stores' messages would have to be gathered by rack before they reach the oracle, or its peers would have to pass the answers on, as they do the batches.
