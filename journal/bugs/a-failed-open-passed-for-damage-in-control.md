# One failed open passed for damage in control

**Found by** a tester of the operator's tools.

**Symptom.** Stop one of three control nodes, and start it under `strace -f -P DATA/etcd/member/wal -e trace=openat -e inject=openat:error=EIO:when=5`.
In two runs of three it logged "cannot use this control node's data", with "couldn't find local name" as the error, and so gave up sound data. `EMFILE` did the same once, and that node set its data aside and rejoined.
A call that the system refuses should end the node instead. Nothing was lost, since the data is set aside only while the other two have a quorum.

**Cause.** From reading, etcd's `wal.Exist` takes any error for the absence of a log, and etcd then tries to join as a new member. The error of that attempt has no number of the system's, so `cannotRun` takes it for damage.

**Fix** (not yet made). When a node resumes, and etcd has tried to join as a new member although the node has just read a log, end the node.

**Tests.** There is none, and so no entry among the README's known issues. The one open must fail after our own have succeeded, and `strace` counts calls for each thread, so it does not hit that one every time.
