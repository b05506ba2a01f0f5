# A deposed leader spoke for its successor's term

**Symptom.** About one seed in 600 of the simulation never recovered, right after [another
fix](removed-replica-left-while-its-vote-was-needed.md): control kept sending everything to a follower.

**Cause.** When the first that a leader heard of its successor was a snapshot, it took the new term and ended its
step before it resigned. The step's answer named itself as leader of the new term. That had always been so; the
other fix added a report at the same point, which the simulation's control believed.

**Fix.** The replica follows the sender of a snapshot before it installs it.

**Test.** `TestAStepThatASnapshotCutsShortNamesTheNewLeader` in `internal/store/replica`.
