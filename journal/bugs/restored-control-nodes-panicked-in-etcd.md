# Restored control nodes panicked inside etcd

**Symptom.** Three control nodes were copied one after another while they ran. Started on those copies, they died with `panic: need non-empty snapshot`.

**Cause.** The last copy had committed entries that the first two lacked, which Raft takes to be impossible. The copies were too close for the
[counters](../control-disks.md) to show it. The first two elected a leader. The third answered that leader with its own commit index, which lay beyond the
end of the leader's log, and the leader tried to send it a snapshot that did not exist.

**Fix.** Before it starts etcd, each node reads where its log ends and shows that to its peers. If a majority lacks what one has committed, they do not all
start: the node with the shortest log waits until the others have a leader, so the entries are kept. If the older ones have already started, the newest
sets its data aside and rejoins as a new member. A node announces that it will start and then asks again, so two cannot overlook each other.

After a rolling restart, too, two nodes have started without what the third has committed since. We first told that apart by Raft's term, but an election
between two copies looks the same. Now each start has a random id, and each node saves the ids of the starts that it has worked with.
At first it saved them only once it had caught up, so a node that crashed within half a second of that gave up an intact disk. Now it also saves,
before etcd starts, those that lack nothing (`TestAControlNodeThatCrashesJustAfterARestartOfAllKeepsItsData`).

All of this has since given way to [a stricter and simpler rule](one-old-control-disk-ended-the-cluster.md).

**Tests.** `TestControlComesUpFromCopiesTakenOneAfterAnother`, with real processes.
