# A leader of control that had not saved its last commit sent copies that were refused for ever

**Symptom.** `TestOneOldControlDiskAmidRandomRestartsLosesNothing` failed once, with `-restart-seed 8352823533931804429`. Control had no quorum for two minutes, until the test gave up.
One node waited to rejoin, and another logged "refusing a copy of the leader's database: it stands for the log up to 41, but has applied it up to 42".

**Cause.** etcd does not sync its commit index, so a crash can leave a database that has applied an entry which the log does not show as committed. As the leader, such a node names the earlier index for its copies.
Our check for damage refuses those. The next commit would put that right, but it needed the node that was waiting for the copy, since the third could not rejoin without a quorum.

**Fix.** Before etcd starts, the last applied entry is saved as committed, if the log has an entry with that very index and term. The check of copies is as strict as it was.

**Cost.** Such a start reads the log once more, and syncs it. The database's own account of what it has applied has no checksum. If damage makes it name an uncommitted entry that writes no record, the node now takes that as committed.
One that writes a record is found at the start, as before. If another leader then replaces that entry, the node could acknowledge an index whose entry it lacks, and stall without retiring.
That is from reading only. It takes damage of just the right value, an uncommitted entry and a change of leader at once, where the wait took only a crash, a lagging node and one lost disk.

**Left.** A database can also be ahead of the log's last entry. We have not shown that such a node cannot become the leader before it has heard of that commit again.

**Test.** `TestALeaderThatHadNotSavedItsLastCommitCanSendACopy` in `internal/control/quorum` hung in six runs of six without the fix.
