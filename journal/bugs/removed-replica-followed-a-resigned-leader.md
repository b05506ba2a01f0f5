# A removed replica followed a resigned leader for ever

**Symptom.** Seed 6,056 of the simulation, as it was then, ended with a replica on a store that its range had left.
It still named a leader, which had long been a follower.

**Cause.** Its dismissal and the word of the resignation had both been lost. After lost frames the *sender* repeats
its own grants and appends, but nothing repeated its answers to the grants of others. Members hear from the next
leader; a removed replica hears from nobody.

**Fix.** A store that has missed frames from a peer also repeats its grants to that peer, which answers any that
are out of date.

**Test.** `TestARemovedReplicaThatMissedItsLeadersResignationDoesNotFollowItForEver` in `internal/store/replica`.
