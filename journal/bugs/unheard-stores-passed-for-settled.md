# Commits passed for settled though control had recorded only one of their disks

**Found by** a tester of backups and restores.

**Symptom.** Two followers could not reach control. All stores were restored from copies of that time, and those two were admitted and made a quorum. The feed served a commit that they lacked.

**Cause.** Control took a resolved timestamp for proof that a quorum's counts had been recorded, but a leader reports that alone.

**Fix.** A timestamp is settled only as far as the oracle has heard the counts of a quorum of every range. A voter that its leader does not hear is no part of that quorum.

**Cost.** While the oracle hears no quorum of some range, nothing is settled, and the stores keep the history since then. It walks the directory once a second.

**Tests.** `TestNothingSettlesWhileOnlyALeadersCountIsOnRecord`.
