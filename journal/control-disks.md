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

The second choice is not spare. With it switched off, `TestEachNodeInTurnRejoinsWithAnEmptyOrOldOrDamagedDisk`
dies in that very panic. It costs an election in etcd at each restart, which would have been an oracle failover
too, had the oracle been tied to etcd's leader; see [oracle.md](oracle.md).

**Founding.** "Found when all are empty" races with itself: once the first node has founded, the second no longer
sees all empty. So each empty directory draws a nonce, founders record all three, and a node that finds its own
nonce in a peer's list is a founder too. A wiped directory draws a new one, and so is not.

**The peer port is ours**, with etcd's handler mounted on it, because nodes must answer each other before any of
them runs etcd. etcd has no client port at all.

**Logs from different moments.** Copies of running nodes can be closer than the counter shows, and still disagree on what is committed.
[Each node shows where its log ends](bugs/restored-control-nodes-panicked-in-etcd.md), and those that could outvote a committed entry do not all start.

**Not solved.** A set-back node that meets only a peer which last saw it before the copy was made. Stores then act
as witnesses, by the highest revision of etcd that they have heard. The highest timestamp alone would not do: the
restored oracle's clock passes it at once.
