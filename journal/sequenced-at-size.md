# Sequenced commits at Harborline's size

**The question.** On 32 cores, 400 stores used the whole machine before they committed anything, so no run there could say what limits a large cluster that has enough CPU.
Only more machines could answer these.

1. Do sequenced commits work at all on 1,000 stores, what is their lag at 25 commits a second each, and what does control cost?
2. Do 400 stores carry 250,000 commits a second, with what lag through faults, and which commit protocol is better there?

**The answer so far.** They work on 1,000 stores, with too long a tail. On 400 stores **none of five attempts carried the load to its end.** They found three bugs, which are fixed.
The last overloaded, for a reason that is still open. So we have no valid comparison of the protocols at that size, and have left the default alone.

All figures are single runs. The VMs were shared, and lost up to 46% of their time to their hosts. Every packet passes through two threads in user space on each VM, which carry about 130,000 packets or 150 MB a second.
Connecting to a store's VM under load took 5 to 7 ms at the median, and 18 to 68 ms at the worst.

## First, on 32 cores

We had not known why 400 stores carried 60 of 2,000 commits a second there. It was a collapse, and two-phase commits collapsed too.
Once scheduling delays passed 60 ms, four things answered with more work.

| What grew | Now |
|---|---|
| A store whose beat was late asked for another, for all stores | The oracle ignores that if a later beat is on its way |
| A peer that was 100 ms late was probed, again and again | The interval follows how long the quicker peers take |
| A session was given up after 150 ms of silence, which seals its parts | The wait grows with the cluster, to 600 ms at 400 stores. A new oracle's word ends it at once |
| Sparse fences missed most locks, whose lives then seemed to be nothing, so all were pushed: 120 calls a second from each store | The least age of a push grows with the cluster |

The first two were measured together, and were not enough: the load was carried only with one thread for each store, and with a lag of seconds. Scattering became about 60% faster.
The other two were not measured by themselves.

## 1,000 stores

Sixteen stores shared each VM of 7 cores. The history was clean, and all was carried. Lag was 622 ms at the median and **1,485 ms at p99,** against an aim of 600. Control took **5.9 cores,** against an aim of 5.
[The report](runs/1000-stores.txt) has the rest.

The oracle handled 135,000 packets a second each way, which filled its tunnel. We cut its budgets from 50,000 votes' messages and 40,000 answers a second to 20,000 and 16,000, and a new beat no longer waits for the next batch.
On 400 stores it then had 84,000 and 93,000 packets. The balancer took a tenth of the oracle's CPU, and now rests between long passes. **We have not repeated this run.**
The stores' VMs were 71% busy, so the next should have half as many stores on each.

## 400 stores

Two stores shared each VM of 4 cores. Scattering 150,000 ranges took 80 to 101 s.

| | Generators, on hosts | Shards | What happened |
|---|---|---|---|
| 1. Sequenced | 40 on 40 | 4 | It carried the load for 37 s, with capture about 400 ms behind. Then it carried a tenth, until we stopped it at 200 s |
| 2. Two-phase | 40 on 40 | 4 | It carried 98.4%, at a commit p50 of 453 ms and p99 of 5.9 s, and 58% after a rack was lost. Consumers fell 57 s behind. [The report](runs/400-stores-two-phase.txt) |
| 3. Sequenced | 64 on 32 | 6 | Control was overwhelmed within 10 s, and nothing committed |
| 4. Sequenced | 64 on 32 | 6 | The one generator that we looked at carried its load for the 85 s that we let it run. Consumers fell behind by a fifth of a second each second |
| 5. Sequenced | 64 on 32 | 6 | Eight of nine readers kept up. The cluster overloaded from about 8 s on, and carried 49% when steady. [The report](runs/400-stores-sequenced.txt) |

Files were being copied to the hosts during the faults of the second run, so those windows are suspect.

### Full windows filled each other

A store may have a window of votes unanswered, which was 655 there, or half a second of its load. One stall filled the windows. A store with a full window refused parts **without voting against them.**
Each such transaction's other parts then waited 500 ms for the oracle to give up, and kept their own stores' windows full. Each store refused 6,500 parts a second, and had 55 stamped.

Votes against now have a window of their own, a store can always vote for parts that it has locked, and the window is eight times as large.
Nine stores have windows of 16,384, so no small run could have shown this. The checkpoint stayed fresh all the while, and we watched it for two minutes before we looked at the commits.

### Look-ups overwhelmed control

A sealed part asks the other parts for its outcome, and so must find their leaders. It repeated its question every 20 to 100 ms, and each repeat joined the next look-up, up to 8,192 keys.
After 50 ms that went to all three control nodes. Each generator also began a look-up for every route in doubt. Control nodes took six cores and 9.6 GB each, lost a third of the stores, and changed their oracle seven times in 80 s. Each change sealed more parts.
We infer that it began because 64 generators had not finished loading the directory when the load started.

Look-ups now drop repeated keys, all stores share one budget of keys, and the hedge waits longer in a large cluster. A generator has four look-ups under way, and gets more time to start.
**Control itself still has no defence against a flood of look-ups.**

### Consumers could not read fast enough

Our first guess was the network, and our second the stream's window. On three small VMs, a stream with 2 MiB carried 26 MB/s across 25 to 55 ms, where plain TCP averaged 46. So consumers now have 8 MiB. That was true, and was not the limit.

Goroutine dumps showed feeds waiting for [their lease](bugs/a-capture-node-that-was-cut-off-served-its-log-for-ever.md) in 26 of 28 samples. A feed stopped for an answer from control after each 4 MiB, which took about 200 ms there.
Questions now overlap the sending, and a feed that outruns the answers [earns more bytes](bugs/one-slow-answer-let-a-stalled-feed-send-on.md). The rule of time, on which safety rests, is unchanged.

One reader then still fell 11 s behind, and we infer that its node kept up and sent too slowly. The Go client now leaves such a node too. That has not run at size.

### What is still open

In the fifth run the median commit took 0.4 s at first, 1.2 s after 12 s, and 12 s after 40 s. A million calls timed out in the first 30 s. The oracle shed, and never stopped.
The fourth run had the same machines and nearly the same code, and did not tip over, so that layout has no margin.

- **The generators were at their limit.** They were saturated in two seconds of five, and their hosts were 79% busy, with the tunnels at 70%. We suspect that the queue began there, and have not shown it.
- **Shedding gave no relief.** `client/kv` holds its shed transactions, so that about 2,000 come again each second. The generator does not, and tries each at least twice a second for ten seconds.
  That made 1.1 million refusals a second, or twice the packets of the whole load, on a network whose limit is packets.
- **A frozen oracle held the checkpoint for 14 s** in that overload. A store that had asked for thousands of keys was barred from all look-ups for up to 9 s, which may be why. That wait now has a bound.

Even so, the consumer that we can tell apart had a lag of 323 ms at the median and 1,332 at p99 when steady. Its p99 was 882 amid splits, 1,263 amid old locks and 1,411 with a rack lost.
Those are at half the load, with 121 ms added for doubt between clocks, and with a history that could not be checked to its end.

### What we would do differently

The runs took 800 core-hours, where we had meant to spend 250 on each of two sets of machines. The three bugs needed no size, only its ratios: a window of half a second, a slow answer from control, and many parts in doubt at once.
Each can be had on one machine. The next run should wait until an overload of slow links ends by itself there, and should give the generators twice the hosts.

## Simulated stores

These are single runs on 32 cores, with 1,000 **simulated** stores that were offered 625,000 commits a second.
In `BenchmarkSequencedCommits` the oracle stamped **only 481,000 a second,** on 7.2 cores, and so fell 3 s behind. [That has since risen to about 600,000](the-oracles-tally.md).
One capture node took in all 1,250,000 changes a second, at a p99 lag of 78 ms.
