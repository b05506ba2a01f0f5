# A leader of control that had not saved its last commit sent copies that were refused for ever

**Symptom.** `TestOneOldControlDiskAmidRandomRestartsLosesNothing` failed once, with `-restart-seed 8352823533931804429`. Control had no quorum for two minutes, until the test gave up.
One node waited to rejoin, and another logged "refusing a copy of the leader's database: it stands for the log up to 41, but has applied it up to 42".

**Cause.** etcd does not sync its commit index, so a crash can leave a database that has applied an entry which the log does not show as committed. As the leader, such a node names the earlier index for its copies.
Our check for damage refuses those. The next commit would put that right, but it needed the node that was waiting for the copy, since the third could not rejoin without a quorum.

**Fix.** Before etcd starts, the last applied entry is saved as committed, if the log has an entry with that very index and term. The check of copies is as strict as it was.

**Cost.** Such a start reads the log once more, and syncs it. At first the fix also [let damage commit an entry](damage-to-one-control-database-stopped-all-three.md). It now applies only to a start without a leader, and only if no peer's log could replace the entry.

**Not a bug.** A database can also be ahead of the log's last entry. Both other nodes then logged that entry, and one of them still has it. Its log is the better, so this node cannot be elected before that one has caught it up.
That one needs no copy, so the two can commit. `TestADatabaseThatIsAheadOfItsLogKeepsNoOtherNodeOut` shows it with a lost disk and an old one.

**Test.** `TestALeaderThatHadNotSavedItsLastCommitCanSendACopy` in `internal/control/quorum` hung in six runs of six without the fix.
