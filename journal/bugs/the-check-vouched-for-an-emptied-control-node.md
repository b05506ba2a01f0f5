# The check vouched for a control node whose directory had been emptied

**Found by** a tester of the fixes.

**Symptom.** The contents of a running control node's directory were deleted. `status` still said `3 up`, so a second node's disk was replaced. The first one's next restart then lost control for good.

**Cause.** [The fix for stores](ready-vouched-for-a-deleted-directory.md) left control out. etcd goes on writing to the files that it has open, and the node saves its identity in whatever directory is there.

**Fix.** In each roll call a node looks whether its lock file, etcd's database and etcd's log are still at their paths. If not, `status` shows it as down, and says why. It does not end itself, since what it has open may be needed, though etcd ends it once it needs a new file.

**Cost.** Four calls on files for each roll call, and a new field in its answer.

**Tests.** `TestAControlNodeThatRunsWithoutItsDirectoryIsNotUp`.
