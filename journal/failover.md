# Where a lost rack's second went, and why its return was worse

**Problem.** A silent rack held the checkpoint for 1.2 to 1.4 s, of which 500 ms was the wait for silence. Its return cost as much, with
commits waiting for seconds, and [we had not found why](failures.md).

**How we looked.** A throwaway build logged, every 20 ms, which range held capture's checkpoint and why. Stores logged each long turn, each
second campaign and each transfer. Averages had shown nothing: the checkpoint is a minimum, and a dozen ranges of 9,300 set it.

Figures are single runs of `rack-loss` at 15,000 commits/s, on a 32-core machine with other work at a lower priority.
[past-runs.md](past-runs.md#through-failures) has the alternating runs at full load.

| | Before | After |
|---|---|---|
| The rack falls silent: lag p99 / most, ms | 980 / 1,176 | 284 / 490 |
| … elections for 3,100 leaders | 3,125 | 3,100 |
| It returns: lag p99 / most, ms | 729 / 992 | 174 / 330 |
| … commit p99, ms | 978 | 130 |
| … largest store, MiB | 1,681 | 911 |

The three changes below were measured together.

## A dozen split votes

All but a dozen elections were over 100 ms after they began. Those took 640 ms. [The cause](bugs/a-voters-news-ended-the-campaign.md)
was a fix for an earlier bug. Two candidates that ask at the same moment now also settle it by rank, before either raises its term.

## The wait for silence

| Option | |
|---|---|
| 500 ms for all | On main until `62e278c`. It is what an overloaded peer needs, and ten times what a steady one does |
| 200 ms for all | Not built. [Needless elections feed an overload](support.md) |
| **200 ms plus twice the peer's longest recent silence, up to 500** | Chosen |

A busy peer is heard at every tick, so it is missed after 240 ms. An idle one gets about 350, and one that has just stalled, started or
returned gets the 500. The price is that a first stall of 250 to 500 ms now costs its store the leaders. That is a pause which the checkpoint
would have sat through anyway, and the other follower must agree that the leader is quiet.

## The return

Two things were wrong, and neither was the pre-votes that we had blamed.

- **Leaders went on sending to a suspected peer,** up to 512 appends for each range. They waited in sockets and queues, and the woken
  store answered each one.
- **At its first frame, every leader sent it everything.** Their own turns grew to 70 ms, with 60 frames waiting, and a fence waits in the same
  queue. So it was the *healthy* stores that held the checkpoint.

Nothing needs a returning follower quickly. It now hears at once who leads, which stops its campaigns, and gets its entries at 256 KiB a tick
from each peer, and only while it keeps echoing probes. A range that has no quorum without it does not wait.

## What is left

After the loss six stores do the work of nine, and once the replicas are replaced their loops are about nine tenths busy at the reference load.
The return then still shows: p99 lag was 325, 536 and 1,502 ms in three runs at that load. A quarter of the catch-up's pace made no difference
(168 and 241 ms, against 204 and 397, in single runs). The woken store took in 55 MiB in half a second all the same, probably because the pace
is by whole ranges, and a hot one is sent at once. In profiles the loop's time is flat, and a third of it is etcd/raft.
