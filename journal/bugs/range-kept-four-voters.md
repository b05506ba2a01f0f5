# A range kept four voters for ten minutes

**Symptom.** After concurrent splits and moves, a range sometimes kept a fourth voter. `TestConcurrentRequestsOnFewRangesAllTakeEffect` failed in 2 runs of 150.

**Cause.** A split in the middle of a move gives both halves the learner or the fourth voter. The move goes on with the half that holds its key, and
succeeds. Both halves then rested for ten minutes, as a range does that an operator has placed, and upkeep tidied no range that was resting.

**Fix.** A rest keeps three voters where they are, and nothing else. A fourth voter or a learner goes once the range has been unchanged for the settle time.
That test then passed 600 runs of 600.

**Tests.** `TestAMoveLeftHalfDoneByARequestThatSucceededIsTidiedUpSoon` and `TestARangeStaysWhereAnOperatorPutItThoughALearnerIsRemoved` in `internal/control/placement`.
