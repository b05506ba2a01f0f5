# A control node did not wait for its peer port to be released

**Symptom.** `TestNodesStartInAnyOrderAndFoundOnlyWhenAllAreThere` failed once, on a busy machine. A node that had just stopped could not start again: its peer address was "already in use".

**Cause.** A node waits a second for its directory's lock and its port, since a process that was just killed holds those a little longer. For its peer port it did not wait.
In the test, the holder was most likely a child that another test had forked, which has copies of all sockets until it begins its program. Of 100,000 binds just after a close,
9,424 failed so while other goroutines started programs, and none otherwise. The test passed 576 times without such neighbours.

**Fix.** Both ports are bound in the same way.

**Cost.** A node whose peer port is really taken says so a second later.

**Test.** `TestANodeWaitsForItsPeerPortToBeReleased` in `internal/control`.

**A sibling.** Such a child also holds the locks of etcd's log, which a start opens several times. etcd then failed to open it, and a sound node counted as damaged and rejoined. A control node starts no programs, so this threatened tests alone:
it happened twice in 81 restarts of three nodes beside a loop that started programs. A start now waits up to two seconds for those locks. `TestALogThatIsLockedForAMomentIsNotTakenForDamaged` in `internal/control/quorum` shows it.
