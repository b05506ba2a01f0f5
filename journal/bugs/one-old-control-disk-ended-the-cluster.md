# One old disk of control lost holds, or ended the cluster

**Symptom.** One control node was down. Another was restarted from a copy of its disk, of any age, and the first came back. A consumer that had been
acknowledged was gone. Mostly control then stopped for good, or panicked at every start, and the node with the only latest disk deleted it.

**Cause.** Any two nodes resumed, unless a counter or their logs showed a conflict. An old disk and a lagging one are a majority that has never heard of
a commit, and nothing in either shows it. When the third returned it was outvoted, rejoined, and deleted its retired data on catching up.

**Fix.** [A node that starts needs both of the others](../control-disks.md): either they commit without it, or all three compare logs and the worst stays out.
It begins in a term that none of them has seen. Catching up is no longer [enough to delete retired data](control-kept-its-retired-data-for-ever.md). The runs and the comparison of commit indexes are gone.
`status`, the page and the log name the node that waits and the one that it waits for. `status` shows a node as up only once it has caught up, and
asks a node that waits rather than report that the last address is down.

**Tried, and not enough.** Having a running peer show its commit index. Waiting for all three, without keeping the worst log out: the two worse ones can still elect first.
The rule at first also counted founders that had yet to start as lost disks, so a crash in the middle of the founding stopped it for good (`TestAFoundingThatWasInterruptedGoesOn`).

**Cost.** While one node is down, a restart of another stops control until the first is back, or an empty one takes its address. A restart of all three takes 0.2 s longer.

**Tests.** `TestOneOldControlDiskAndAPeerThatWasDownLoseNothing`, `TestOneOldControlDiskDoesNotEndTheCluster`, `TestOneOldControlDiskAmidRandomRestartsLosesNothing`,
`TestNoTwoNodesThatLackACommitEverRunTogether`, `TestATermThatOnlyTheWorstLogHasSeenGetsNoSecondLeader` and `TestAnEmptyNodeStandsInForOneThatIsGone`.
