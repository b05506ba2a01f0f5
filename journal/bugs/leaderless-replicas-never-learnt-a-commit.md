# Without a leader, nobody could learn that a change of members was committed

**Symptom.** After a leader's disk was lost in the middle of a move, the range never elected another, though a quorum of
disks had survived. Two of 420,000 seeds (370319 and 458754, at `8688cd3`).

**Cause.** Raft spreads the commit index only from a leader. In one seed a promoted learner had the longest log, so it
refused every candidate, but it did not know of its promotion, so it never stood. In the other, a removed replica had the
longest log and knew of its removal, while the rest still counted on its vote.

**Fix.** A pre-vote and its answer now carry the sender's last committed entry. A replica that has that very entry
applies up to it.

**Test.** `TestAVoterThatTakesItselfForALearnerLearnsBetterFromACandidate`.
