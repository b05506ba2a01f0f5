# Pushes guessed their way round a broken link between two racks

**Found by** a tester of the core.

**Symptom.** With 9 or 15 stores in three racks, two racks could not reach each other. For half a minute the checkpoint was up to 7.5 s old, again and again.

**Cause.** Each pair of stores picked the third store for [its detour](a-broken-link-between-stores-stopped-the-checkpoint.md) at random. Most picks lay in one of the two racks, and each cost a second.

**Fix.** A store tries two at once: one in the rack of neither end, and one of the rest.

**Cost.** One more call for each guess.

**Tests.** `TestTheFirstGuessAtADetourGoesRoundALinkBetweenTwoRacks`.
