# `backup check` passed a location that could not switch over

**Finder.** A tester of the operator's tools.

**Symptom.** After one flipped bit in `handover/1`, the check passed, though `demote`, `promote` and `backup prune` all failed.

**Cause.** It read only what a restore needs.

**Fix.** It also reads the handover's steps, the standbys' notes and the ids of a demotion that still awaits its promotion. No command passes over a damaged step, since that may be the one which gave another cluster the right to write.

**Cost.** A few more small reads.

**Test.** `TestTheCheckReadsAllThatASwitchoverNeeds`.
