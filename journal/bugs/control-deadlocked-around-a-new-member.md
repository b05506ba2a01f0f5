# Control deadlocked if two nodes crashed while the third rejoined

**Symptom.** A node with an empty disk had just been readmitted when both others crashed. They were restarted at once, and control never served again.

**Cause.** A new member cannot campaign until it has caught up, so it never forgets its leader. It told the two that there was one, and they asked it
for ever to change that leader.

**Fix.** A node names a leader only if it has caught up, or is the leader.

That uncovered a second deadlock, under [the rule that keeps one node out](one-old-control-disk-ended-the-cluster.md). The node that had to elect with the new member
might not know that its addition was committed. Readmission now commits one more entry, which carries that news to both disks, before the new member starts.

**Cost.** A readmission waits for one more commit.

**Test.** `TestBothOthersCrashWhileANodeRejoins`. It found each within 4 to 30 rounds, so give it `-restart-rounds 80` after a change here.
`TestANewMemberThatHasNotCaughtUpNamesNoLeader` shows the first every time.
