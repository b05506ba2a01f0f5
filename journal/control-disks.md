# Control's disks: who may vote after a restart

**Problem.** The same command line must restart a control node whose disk is intact, empty or old. etcd assumes
intact. With an old log it can vote for a leader that lacks committed entries, and a live leader that remembers
the longer log makes it panic with "tocommit is out of range".

**Options.**

| | Why not, or why |
|---|---|
| Replace the member at every start | Simple and exact, but every restart passes through a cluster of two voters, and a restart of all three cannot do it at all |
| Peers remember each node's committed index | etcd shows that index before the entries are synced. After a power cut two nodes could each look set back, and the cluster would refuse to start. Rejected on reading the code, not tried |
| Peers remember a counter that is synced before it is shown | No false alarm is possible. Misses a setback of under a second. **Chosen** |
| The others change leader before a node returns | Exact whenever they have a quorum: both then hold every committed entry, and the new leader has forgotten the node's log. **Chosen as well**, for what the counter misses |
| Without a leader, any two resume, unless their logs show a conflict | What we had. [An old disk and a lagging one are a majority](bugs/one-old-control-disk-ended-the-cluster.md), and neither can tell |
| Without a leader, all three must answer, and the worst log stays out | Exact for one bad disk. Two sound disks are no longer enough to start. **Chosen** |

The second choice is not spare. With it switched off, `TestEachNodeInTurnRejoinsWithAnEmptyOrOldOrDamagedDisk`
dies in that very panic. It costs an election in etcd at each restart, which would have been an oracle failover
too, had the oracle been tied to etcd's leader; see [oracle.md](oracle.md).

**Founding.** "Found when all are empty" races with itself: once the first node has founded, the second no longer
sees all empty. So each empty directory draws a nonce, founders record all three, and a node that finds its own
nonce in a peer's list is a founder too. A wiped directory draws a new one, and so is not.

**The peer port is ours**, with etcd's handler mounted on it, because nodes must answer each other before any of
them runs etcd. etcd has no client port at all.

**The rule.** Any node that starts may have an old disk. While it waits, its hello shows where its log ends. It starts etcd in one of two ways:

1. The others vouch for it: they change leader and commit an entry without it. Both then hold all that is committed, in a term after any that it voted in.
2. Both others answer, neither knows a leader, and one of them waits with a worse log. Ties go by name, and an empty or damaged disk is the worst.
   The pair that runs then includes the best of the three logs, and neither can win with a worse one.

A node stops showing its log *before* it asks for leave. So the last of three can never use the second way, however long it is paused, and
a running node's log is never compared. `TestNoTwoNodesThatLackACommitEverRunTogether` takes these steps in every order, around the real decision.

Under the second way a node also asks both others for their terms, and saves a higher one. It may have forgotten that it led a term, or voted in it,
and if no log has an entry of that term yet, the term could get a second leader while the first one's entries are still on their way.

**What it costs.** These pairs of failures used to leave control serving, and now stop it until the absent node is back or replaced:

- One node is down, paused, stuck, cut off from both others or in a crash loop, and another restarts.
- All three stop, and only two return.

It costs little time. These are from 21 rounds of `kill -9` on real processes, with both versions running together on a crowded machine of 32 cores:

| From the start until `/healthz` answers | Before: median, worst | Now |
|---|---|---|
| One node | 0.27 s, 0.37 s | 0.21 s, 0.33 s |
| All three | 0.64 s, 0.80 s | 0.83 s, 1.25 s |

After 190 MB of writes to etcd's log, which a start reads, one node took 0.5 s and all three 1.7 to 3.6 s. A running node does no more work than before, but for a checksum of each record that it reads.

**What no rule can see.** A machine that is put back together with its memory never starts, so it asks nobody. A leader that remembers more of its log
makes it panic, and it then starts like any other. Without such a leader it is indistinguishable from a node that was paused.
Two old disks are outside the model. The counters notice most, and stores act
as witnesses, by the highest revision of etcd that they have heard. The highest timestamp alone would not do: the
restored oracle's clock passes it at once.
