# A move that took over 40 s was begun again for ever

**Symptom.** A new store behind a link of 100 Mbit/s never got a replica of a range of 568 MiB, though its link was full: 2.2 GB were sent in 185 s.
`range move` failed after 40 s, and was undone.

**Cause.** The leader waits 20 s for a learner, and then answered "busy". Control took the second such answer for a stall. Tidying removed the learner, and balance added one again.

**Fix.** The leader answers "catching up" if the snapshot was under way for the whole wait, or the learner has gained entries. Control then asks again, with no limit.
A snapshot that stands still is ended by its sender, so a stuck move is given up as before. Since a move can now hold its range for long,
one for balance or tidying is cancelled when the range needs a repair that the move would not give it.

**Cost.** The placement protocol has one more refusal. A change of oracle during a move for balance may still make it begin again, once.

**Tests.** `TestAMoveIsGivenUpOnlyIfItsLearnerStandsStill` in `internal/control/mover`, `TestAStepTellsALearnerThatIsBeingSentItsSnapshotFromOneThatIsStuck` in
`internal/store/replica`, and `TestAMoveForBalanceIsOutdatedOnceAVoterThatWouldStayIsLost` in `internal/control/placement`.
