# 36, 144 and 400 stores

**Problem.** At 280 stores there was no checkpoint at all. Commits took ten times as long as on one machine, and three mechanisms with fixed thresholds answered that with more
work: [pushes](pacing-pushes.md), [laggards](laggards.md) and [leader moves](slow-stores.md). This entry is about the runs after those were rebuilt.
[The figures](past-runs.md#on-separate-machines) are with the others.

## Why commits are slow while cores are idle

It is the network of these VMs. Every packet passes through a tunnel with one thread in user space on each machine. That thread was 55 to 80% busy on stores' hosts, and up to 97% on the
generators', and a host's stolen time stops it too. A commit is a chain of round trips, so it follows their length:

| | Idle | 36 stores | 144 stores | 400 stores |
|---|---|---|---|---|
| Round trip between hosts, ms | 3 | 4 to 5 | 12 to 30 | 20 to 50 |
| Commit p50, ms | | 63 to 71 | 121 to 198 | |

Packets for each store do not grow with the cluster: about 70,000 to 110,000 a second each way for a host, at both 36 and 144 stores. We infer that the rest is in the hosts and the
network that all VMs share, which we cannot see. We tried to send fewer:

| | Result |
|---|---|
| Notices of commits wait for a frame that goes anyway | Kept |
| Fences are further apart in a larger cluster, up to 50 ms | Kept. Longer still gave no clear gain |
| Peer connections delay their TCP acknowledgements | Kept. 15 to 20% fewer segments, but no gain in lag that we could measure |
| A store's loop rests three times as long between turns, so that frames are fuller | Dropped. On 144 stores frames for each commit fell from 7.9 to 2.75, but lag p50 / p99 rose from 305 / 493 to 446 / 684 ms |
| One or two threads for each store, with 100 on a machine | No clear gain |

Runs of the same size differ by a factor of two from one set of VMs to the next, which is more than any of these.

Later we measured again, with two stores on a VM. That halves what a tunnel carries, and nothing else about a store changed:

| | 144 stores, four on a VM | 144 stores, two on a VM | 400 stores, four on a VM |
|---|---|---|---|
| A tunnel's thread is busy | 55 to 80% | 49% | 72% |
| Round trip, ms | 12 to 30 | 2 to 19 | 14 to 59 |
| Commit p50, ms | 198 | 100 | 312 |

A commit is six round trips: two to the oracle, two to stores, and two rounds of Raft. Six times the round trip is over half of each figure, and the rest is the same waits inside the VMs.
The second run also had [a better generator](shedding.md#first-a-wrong-diagnosis), so the gain is of both.

We also tried half as many copysets, which gives a store 8 to 12 peers in place of 16 to 24. On 30 stores on one machine, in alternating runs, frames for each commit fell from 6.9 and 7.0 to 5.7, and
lag p50 / p99 went from 120 / 241 and 142 / 380 ms to 109 / 238 and 113 / 247. CPU was level. That is too little for making a lost store's repair depend on half as many peers, so we dropped it.

## 400 stores

All three runs had 150,000 ranges and 250,000 commits a second, and took about a minute to set up.

1. **136 VMs.** The generators' tunnels were saturated. Capture's checkpoint was 1.7 to 2 s old, and two consumers of one capture node fell over 20 s behind. We stopped after a minute.
2. **150 VMs.** The load was carried and the checkpoint was 0.65 to 1.3 s old for a minute. Then one VM began to queue packets for seconds. Its stores
   [kept their leaders](slow-stores.md#two-cases-that-an-order-cannot-help). Admission's shared cutoff and clients' retries then had every store refusing about 69% of new transactions.
   The checkpoint was 190 s old when we stopped.
3. **150 VMs again,** after [the oracle had taken over shedding](shedding.md) and the budget for leader moves had come to [favour lasting trouble](slow-stores.md#who-gets-the-budget).
   It ran to its end, through all three faults, with a clean history. Nothing was shed, and 5,000 of 60 million transactions were refused by single stores.

## Why the third run's lag is 1.5 s and not 1

- **The median is set by the network.** A lock lives for about 200 ms there, and the oldest is pushed at 2.5 times that. So lag is 530 to 720 ms at the median, before anything goes wrong.
  Pushing at 1.5 times made it worse on 100 stores: in alternating runs lag p99 was 1,693 and 6,002 ms against 621 and 361, because the extra pushes starved the generator.
- **The tail is set by the worst VM of 150.** In the steady 135 s, control ordered 18 stores to hand over their leaders, which is all that its budget allows. Each of those stalls added 300 to 900 ms.
  In the 30 s without any order, which happened to be the split storm, p99 was 771 ms.
- **A consumer follows one capture node for each shard,** however far behind that is. One such node, on a VM that lost 31% of its time, fell 2 s behind twice. That is all of the miss when the rack was lost:
  the consumer that used the other node had a p99 of 1,023 ms. A client that listened to both would not have seen it.

Pushes did not bind. There was one for a hundred commits, so we did not build a relay for them.
