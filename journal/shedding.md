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
- **One decision.** The oracle takes the upper quartile over the stores, so neither two hot stores of nine nor a rack can make the others refuse. While that is over 30 ms, a token bucket limits
  the timestamps that may begin transactions. The rest come from a zone of each millisecond that means "shed".
- **Nothing to agree on.** Whether a transaction is shed is a function of its start timestamp. So it takes no lock anywhere, and its rollback needs no entry in Raft.

The controller sets a rate and not a share. Refused clients come again, so the demand swings tenfold within a second, and a share would pass each swing on to the stores.

A store that is overloaded alone refuses what has waited 400 ms. The cutoffs, their gossip and their memory of past cutoffs are gone.
