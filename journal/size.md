# 36, 144 and 400 stores

**Problem.** At 280 stores there was no checkpoint at all. Commits took ten times as long as on one machine, and three mechanisms with fixed thresholds answered that with more
work: [pushes](pacing-pushes.md), [laggards](laggards.md) and [leader moves](slow-stores.md). This entry is about the runs after those were rebuilt.
[The figures](../docs/performance.md#on-separate-machines) are with the others.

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

## 400 stores

Both runs had 150,000 ranges and 250,000 commits a second, and took about a minute to set up. Neither finished, so **no history was checked**, and neither reached its faults.

1. **136 VMs.** The generators' tunnels were saturated. Capture's checkpoint was 1.7 to 2 s old, and two consumers of one capture node fell over 20 s behind. We stopped after a minute.
2. **150 VMs,** with more for the generators, and the steadiest for control and capture. The load was carried and the checkpoint was 0.65 to 1.3 s old for a minute. Then one VM, which was losing
   30% of its time, began to queue packets for seconds. Its stores [kept their leaders](slow-stores.md#two-cases-that-an-order-cannot-help). Admission's shared cutoff and clients' retries
   then had every store refusing about 69% of new transactions. The checkpoint was 190 s old when we stopped.

The first link of that chain has a fix, which has not yet met such a VM. The second has none: **an overload still outlasts its cause.** One run of five with 100 stores on one machine shows the same.
Its host was contended, commits came to take 1.5 s, and it carried half its load to the end, with 641 elections and 17 pushes for each commit.

At 8,000 commits a second, two runs of three fell to 543 and 1,093. **No store refused anything in them,** though commits took 8 to 14 s and over 200,000 transactions gave up on conflicts.
So admission does not see this overload. Our guess is that it watches the store's loop, while these requests wait for a core elsewhere. In that state the ration of calls holds, at about 230 a second
for each store, but that is still 23,000 for the machine, and every lock is past the greatest age. We have not tried a cure. An earlier run of 8 s with 4,000 ranges had carried the whole load, and misled us.

## Next

First make admission follow how long locks live, so that commits stay under the second beyond which every lock is pushed, and break the loop of refusals and retries.
Spend the budget for leader moves on the worst store first. Then run 400 stores again, with fewer stores on a host, so that a tunnel has room for bursts.
