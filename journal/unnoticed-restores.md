# Two restores that could be noticed, and are not

[The review of the fault model](review-of-the-fault-model.md) found two restores of which some running program still holds a trace.
We looked for a small rule that notices each of them, with no false alarm in an ordinary fault, and found none. The options below were judged from the code.
Two were built later, since a part is better than nothing: a capture node that has seen control's timelines part refuses unknown names for good, and control records the stores' tags.
The first needed a read of the timelines after each unknown name, or the answer could come before the notice. Their tests are
`TestACaptureNodeThatOutlivesARestoreOfSnapshotsLosesNoConsumerInSilence` and `TestAStoreThatIsSetBackWhileControlRestartsGivesUpItsDisk`.
Later still, control came to [declare the loss on a capture node's word](bugs/a-witnessed-restore-declared-no-loss.md), and peers to [compare fences](bugs/a-restored-store-made-up-its-counts.md), so two of the verdicts below were wrong.
The rest of both cases stay [known issues](../README.md#known-issues), each with a marked test.

## Disk snapshots, while a capture node or a writer stays up

Such a program has heard of a mark or a timestamp that the restored control lacks. No power cut allows that.

| Option | Why not |
|---|---|
| Control stops on a capture node's word, as it does on a store's | A store's word [already stops a sound control](../docs/copied-directories.md#if-directories-of-different-ages-were-mixed) when it comes from a history that was given up. Capture nodes are caches, and follow a restore and its undoing with no restart, so they would often bring such a word |
| Control stops on a writer's word | Any client could then stop the cluster, which promise 12 forbids |
| The capture node refuses unknown consumers from then on | This takes a few lines, and should pass the marked test. But the evidence is in one node. On one that was down or was restored too, the same consumer would start at the present. No loss would be declared, and writers would go on |
| Each writer stops itself | The restored oracle's timestamps follow the clock, so they do not fall. A writer would have to fetch and compare timelines, which TiKV's clients never will |

A whole fix needs evidence that control can verify, such as a signed mark, and a way for control to declare a loss on it while it serves. That is a new protocol.
[Marking the directories as copies](../docs/copied-directories.md#back-up-a-stopped-cluster) already has the same effect.

A second attempt has the capture node tell control, which records it, so that every node refuses unknown names (`TestOtherNodesLearnOfARestoreFromACaptureNodeThatOutlivedIt`).
Control could declare a loss on that word too, and we stopped short of it. The word comes at no fixed time, so readers would have passed the gap by then, and those who come later would be refused a position that the restored cluster holds,
which the fault runs of promise 13 require it to serve. The same would befall a sound cluster whose capture node had once been pointed at a trial copy. To be in time, control would have to wait for every capture node after each power cut.

## A store that is restored with its memory, while control restarts

Control [shows each store the tag of its latest report](bugs/control-ignored-a-falling-count.md), and keeps that tag only in memory.

| Option | Why not |
|---|---|
| Control records the tag with the count | This should pass the marked test once the record is written. But it still misses the reports of control's last second, and the store votes and acknowledges before its first notice, which is when it can do harm |
| Peers echo tags on every frame | This changes the busiest path between stores, and still misses a peer that has restarted |
| A store joins again after every pause | A machine's clocks are restored with it. The next fence would show a gap, but so does a partition, and the store may have voted by then. Two stores that pause together would also wait for each other, as after a restart |
| A store joins again when its hypervisor's generation id changes | This could tell a restore from a pause, but only on hypervisors that have such an id, and it would have to be checked before each answer |

A false alarm here makes a sound store give up its disk. Our first rule for this case did that to all three stores of a cluster.
To restart the node before its machine is connected turns the case into an old disk, which the fault model covers.
