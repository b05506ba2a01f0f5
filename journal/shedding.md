# The oracle decides what an overloaded cluster refuses

**Problem.** [Each store had a controller of its own](admission.md), and they gossiped cutoffs so as to refuse roughly the same transactions. On 400 stores one sick machine left all of them
refusing 69% for good. On 100 stores on one machine they refused nothing while commits took seconds.

## First, a wrong diagnosis

We had put the collapse of 100 stores at 8,000 commits a second down to a delay that admission did not see. When we built a gauge of that delay, it read zero throughout a collapse. The stores were quick,
and the slow part was our load generator. Its hundred links each waited for one mutex, which on a busy machine passes from one sleeping goroutine to the next. So it sent commits seconds late,
every lock grew old, and pushes took the cores that it needed.

| 100 stores on 32 cores, 14,000 a second offered for 30 s | Committed | Lag p99, ms | Pushes for each commit | Elections |
|---|---|---|---|---|
| One generator, as it was | 1,997 | 3,218 | 98 | 1,029 |
| Four of them | 14,024 | 611 | 0.03 | 0 |
| One, whose links hand their messages to whoever has the mutex | 13,189 | 1,021 | 0.01 | 0 |

The machine can carry nearly twice what we took for its limit. A client that is that slow still costs the stores their whole ration of pushes, and no more. We thought of shedding by how long locks live, which would
see it. But then clients that are merely far away would make the cluster refuse everyone.

## The design

- **One signal.** Each store adds its delay to the request for a timestamp that it sends anyway. That is the age of the oldest prewrite in its queue, plus whatever its peers' echoes take beyond their
  best and 100 ms of jitter. The second part sees waits for a core or in the network.
- **One decision.** The oracle takes the upper quartile over the stores, so neither two hot stores of nine nor one rack of four or more can make the others refuse. One of only three racks could, [until it took two thirds](bugs/one-slow-rack-shed-for-everybody.md). Once that is over 70 ms, a token bucket limits
  the timestamps that may begin transactions, so as to hold it at 10 ms. The rest come from a zone of each millisecond that means "shed".
- **Nothing to agree on.** Whether a transaction is shed is a function of its start timestamp. So it takes no lock anywhere, and its rollback needs no entry in Raft.

The controller sets a rate and not a share. Refused clients come again, so the demand swings tenfold within a second, and a share would pass each swing on to the stores.

A store that is overloaded alone refuses what has waited 300 ms. The cutoffs, their gossip and their memory of past cutoffs are gone. So is the charging of peers' messages and applied entries to a turn's budget:
each class of request now has a share of its own.

## What we tried on the way

Nine stores on 20 cores, with 50,000 transactions a second offered for 7 s. These are single runs.

| Target delay, and entries in flight | Commits a second | Lag p50 / p99, ms |
|---|---|---|
| 30 ms, 384 | 22,747 | 312 / 482 |
| **10 ms, 384** | 23,830 | 160 / 352 |
| 30 ms, 128 | 16,516 | 220 / 411 |
| 10 ms, 128 | 16,744 | 114 / 186 |
| 10 ms, 64 | 12,601 | 110 / 501 |

A window of 128 gave the lag that we want, at 70% of the rate. But a store [among 400](size.md) has about 250 entries in flight by our estimate, so a fixed 128 would shed a load that it can carry.
A window that follows the round trip is the next thing to try.

| What went wrong | The change |
|---|---|
| With one threshold of 10 ms, 27,000 a second were shed, which the old design had carried at a p99 lag of 103 ms | Shedding begins at 70 ms |
| A stall looks like a lull, so the limiter came out of one thinking that the stores could do half as much. Calm took 12 s | It remembers what they have carried. Calm took 8 s |
| On twelve VMs the worst stores fell seconds behind while the quartile was on target: lag p99 was 1.7 and 2.9 s at twice and three times the peak | While it sheds anyway, the worst store counts too, down to four fifths of the rate. Lag was 0.8 and 1.0 s, at the same rate of commits |
| Refused clients come back in waves. Between two the limit was lifted, and the next flooded the stores | The limit stays for 2 s after the last refusal |
| Each refused prewrite came back as a rollback, which went ahead of everything | Rollbacks that free no lock wait behind new work, and can be refused |

That is more rules than we wanted in one controller.

**Old transactions.** With 100,000 of them, pushing takes 35% of a store's loop, which is already 70% busy at the reference load. Pushing each every 800 ms, in place of every 370, left 30%: it is
cache misses that cost. The reference load then got 12,900 a second in place of 10,600, and the checkpoint was 1.6 s old in place of 1.3. Looking primaries up by start timestamp gained nothing. We kept neither.
The cure would be for a primary's store to say which transactions have *ended*, so that those that merely live on cost nothing.

**TiKV's Go client** [is not borne](past-runs.md#overload), though better than by the old design. We first blamed its deadlines, since its own counters showed the order: deadlines pass during calls, it drops
its stores' ranges, and then 25,000 to 37,000 look-ups a second fail while the stores stand idle. Without deadlines that flood was gone, and commits still fell by four fifths in 15 s. The refused pile up for ten seconds,
and each comes again every two. Holding a refusal for longer, up to the time that its request allows, is the cure to try. We have not tried it.

## In the simulation

The old controller's test passed because its model had a fixed capacity and clients that never came back. [`TestAnOverloadEndsWithItsCause`](../internal/lab/sim/overload_test.go) runs the real replicas,
admission and limiter on six stores with one core each, where requests, refusals, frames, syncs and pushes take time. The costs are estimates, made twelve times dearer so that a run takes seconds, and the limits that count
work shrink by as much. Clients come at random on skewed keys, roll back every key after a failure, and try again for 10 s. They have all the CPU that they want. The history is checked.

We ported the test to the old design (`e46f428`), with its limits shrunk likewise. Each figure is one deterministic run. Surges last 4 s, and the load before and after is 70% of the peak.

| | Gossiped cutoffs | The oracle sheds |
|---|---|---|
| The peak, commits a second | 1,886 | 1,921 |
| Twice the peak, from stock clients and from ones that retry after 2 ms: share of the peak that commits | 29%, 30% | 95%, 95% |
| Three times | 16%, 12% | 89%, 88% |
| Greatest checkpoint age in those surges | 1.3 s | 0.41 s |
| Calm after them | Not in 20 s | 1 to 2 s |
| Calm after a 3 s stall of one store, and of all | Not in 20 s | 9 s, 12 s |

So the old design gets stuck without any help from a slow generator. In the last six of those 20 s it committed 570 to 1,090 a second, of 1,320 offered.

**The model faulted our first version of the new design too.** It bore the surges, but was not calm 12 s after either stall. The limiter held the upper quartile at its target, so the worst two stores of six stayed at their
longest wait and refused what the others had let in. Each such refusal came back as a rollback, which went ahead of new work. It passes now that the target is lower and those rollbacks wait.
Two other trials on that version: counting a third of the worst store's delay while limiting gave 9 and 12 s as well, and refusing after 60 ms once a queue stands made it worse.

The test also bounds the tries that one store lets in and another refuses, at 5% of the commits. There are about 1% at twice the peak, and close to 5% at three times.

**What still falls short in the model.**

- **A long surge.** With `-surge-seconds 20` at three times the peak, 56 to 59% commits, and only 28% in the last second. The checkpoint gets 3 s old, and calm takes more than 5 s. The clients then
  begin 35,000 transactions a second, and refusing those takes over half of each store's one core. The limiter's least rate is not shrunk with the rest, and is all that the stores can still do.
- **One hot store** makes nobody else's transactions be shed, but the checkpoint's age grows by over half a second each second while that lasts. The test does not bound it.
  The retries' mere arrival fills the model's one core, and its ticks wait behind them. With real processes and one range at three times its capacity, the checkpoint was at most 0.7 s old, as with the old design.
  At eight times it was 2.4 and 5.3 s old, against 1.7.
- **A stall of every store** had no margin, [and now has](bugs/the-overload-test-passed-by-its-seed.md). Its backlog alone takes 7 s at the full peak.

Long surges, and the holding of refusals for longer, [have since been dealt with](bugs/nothing-bounded-the-open-transactions.md).

## Left open by review

- A new oracle knows nothing of the old one's limit, and lets the whole backlog in. The stores have since [bounded what they take](bugs/nothing-bounded-the-open-transactions.md), and the rest is part of the [known issue](../README.md#known-issues) on overloads.
- Reads wait in the same queue and use timestamps, but are never shed. So a flood of reads on many stores can hold the oracle at its least rate. [What it does to the checkpoint](bugs/cheap-requests-held-the-checkpoint.md) has been dealt with.
  What it does to the writers is [a known issue](bugs/a-flood-of-reads-had-writers-shed.md).
