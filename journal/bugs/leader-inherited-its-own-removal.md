# A leader that inherited its own removal kept leading

**Symptom.** Seed 729 of the simulation, as it was then, never recovered: a range was led by a replica that was no
longer in it.

**Cause.** No leader proposes its own removal, so we had not provided for one applying it. But the replica being
removed can win an election with that entry in its log. It then served nothing, and its followers saw no reason to
campaign.

**Fix.** Raft's `StepDownOnRemoval`.

**Test.** `TestALeaderThatInheritsItsOwnDemotionStepsDown` in `internal/store/replica`.
