# A removed replica was never dismissed

**Symptom.** Seed 159 of the simulation, as it was then, ended with a replica on a store that its range had left.

**Cause.** The leader told a removed replica to go once, and that could be skipped. The replica still had a leader
on a live store, so it never campaigned and never doubted.

**Fix.** Its grant of support gives it away. The leader dismisses any supporter that is no longer a member, when
the grant arrives and at each upkeep.

**Test.** `TestARemovedReplicaThatMissedItsDismissalGoesAllTheSame` in `internal/store/replica`.
