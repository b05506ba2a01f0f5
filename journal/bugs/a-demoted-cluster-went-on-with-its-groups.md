# A demoted cluster went on giving epochs and taking acknowledgements

**Found by** an outside test of the procedures.

**Symptom.** Workers were replaced one at a time after a switchover. The demoted cluster dealt a stopped worker's slots out under epochs above the promoted cluster's, so old workers set 100 of 100 rows back. It also confirmed acknowledgements that the promoted cluster never had.

**Cause.** Only the sinks' calls asked whether the records had been passed on. The names were also read before that was recorded.

**Fix.** Every client's call on a name goes through `changeName`. Once the records are passed on, it refuses any lease, and any change of whether a name exists, where it stands or whether it lacks rows. The demotion changes the record of names, so that a write under way is judged again. It then reads the names, and waits for the last lease to end. A sink's own hold may still move, since a sink resumes from its destination.

The refusal is a 503, so clients wait with a warning. A final error would have ended every consumer at a demotion that is then undone, and a supervisor would have repeated their last changes in a loop.

**What it cost.** With workers running, a switchover takes up to three seconds longer. Epochs are still timestamps, so the promoted cluster's clock must not be behind by more than the switchover takes.

**Test.** `aGroup` in `TestANewClusterHasEachFactOrKnowsThatItIsMissing`.
