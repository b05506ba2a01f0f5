# Locks below the horizon froze the checkpoint

**Symptom.** A client left 95,000 small locks whose primary it never took. Once the horizon had passed their starts, they held the checkpoint for minutes.

**Cause.** Below the horizon, a push gave no bound until it found a rollback record. One push had that written and the next looked for it, but it was garbage at once, and stores sweep every second.

**Fix.** The rollback's entry carries the leader's horizon, which every replica takes as its own. No later leader can then lock a primary that old, so from then on the lack of a commit is a rollback, for all such
transactions of the range. A push also says how low its locks can commit. If that is above the horizon, their commit cannot have been collected, and the first push already gets its usual bound.
Reading the primary for each push still held the checkpoint for 3.8 s, so these pushes are spared the read as others are, and the reads that remain are spread over the rotations.

**A new leader** knew only the bounds with which its locks were taken, so it got no better ones, and held the checkpoint for 3.8 s while it removed 95,000. Only a deposed leader can have a lock whose commit was collected,
since the horizon never passes a commit that is still to come. So a leader's pushes now say that its locks commit above any horizon that it knew before a quorum last confirmed it.
Its first pushes also wait for a call that is slow. They used to be dropped until the next rotation, though it was their own number that made the call slow.
And an entry that carries the horizon no longer writes a record, which made every later push for that primary read it.

**Cost.** A push has a new field.

**Tests.** `TestLocksBelowTheHorizonAreEndedThoughTheirRollbackRecordsAreSwept`, `TestAPrimaryThatWasGivenUpBelowTheHorizonIsNotLockedByALaterLeader`, `TestOnlyALeaderThatIsConfirmedAfterAHorizonTakesItsLocksToCommitAboveIt`, `TestInheritedLocksDoNotWaitForARotationBecauseTheirCallsAreSlow`,
and on real processes `TestLocksThatTheHorizonOvertakesDoNotStopTheCheckpoint` and `TestANewLeaderIsNotHeldByLocksFromBelowTheHorizon`.

**Left.** While 95,000 such locks live, the checkpoint is about 0.8 s old, which is one rotation of their pushes. On a busy machine it got much older, which was [a bug of its own](a-slow-call-cost-locks-their-turn.md).
