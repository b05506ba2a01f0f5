# The ceiling stopped honest commits

**Symptom.** A store reached only one control node, which reached the oracle and not etcd's leader. In four runs of four, no two-phase transaction committed there from the third second until the run ended at the 45th. Sequenced commits went on.
That takes two broken links. Commits went on under each single link that we tried, and through leaps of the clock of 14 s and of two hours.

**Cause.** A store [commits nothing above its timeline's ceiling](an-invented-timestamp-passed-a-demotion.md), which rises only with control's notices. But it gave up its leaders only when it lacked fences, and that control node still passed those on.

**Fix.** A store also hands over its leaders once the fences have been above its ceiling for four seconds. It would not be enough for that control node to stop forwarding timestamps, since sessions carry fences too.

Reading the code showed a second fault. The ceiling also refused the repeat of a commit that had succeeded, on a new leader that had yet to hear that a demotion was undone. A repeat is now exempt.

**Tests.** `TestTwoPhaseCommitsGoOnThoughALeaderGetsOnlyTimestampsFromControl`, two cases in `internal/store/replica/slow_test.go`, and `internal/store/txn/testdata/ceiling.txt`.
