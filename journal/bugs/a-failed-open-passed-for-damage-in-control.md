# One failed open passed for damage in control

**Found by** a tester of the operator's tools.

**Symptom.** Stop one of three control nodes, and start it under `strace -f -P DATA/etcd/member/wal -e trace=openat -e inject=openat:error=EIO:when=5`.
In two runs of three it logged "cannot use this control node's data", with "couldn't find local name" as the error, and so gave up sound data. `EMFILE` did the same once, and that node set its data aside and rejoined.
A call that the system refuses should end the node instead. Nothing was lost, since the data is set aside only while the other two have a quorum.

**Cause.** etcd looks for its log twice, and its `wal.Exist` takes any error for the absence of one. If only the second look fails, it tries to join as a new member, with no list of peers. The error of that attempt has no number of the system's, so `cannotRun` took it for damage.

**Fix.** That error counts as a failure of the system, and ends the node. Nothing else causes it, since the list of peers always has the node itself.

**Cost.** It rests on the wording of one of etcd's errors, which the test takes from etcd.

**Tests.** `TestAnOpenThatFailsWithinEtcdIsNoDamage`. It does not make the open fail, since `strace` counts calls for each thread, and so does not hit that one every time.
