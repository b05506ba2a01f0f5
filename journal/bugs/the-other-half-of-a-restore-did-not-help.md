# The other half of a restore did not help

**Found by** a tester of the operator's tools.

**Symptom.** Control alone was restored, and stopped as it should. The page on backups said to restore the stores too, and control then still refused to serve. The same happened with the halves the other way round.

**Cause.** The advice was wrong. Control records a setback in its own data, and stores that have met a later control remember that, and set their data aside. So the first half is no longer the backup once it has been started.

**Fix.** The page and control's message say to restore every node again. We did not make control lift its stop when the stores come back with old disks: it cannot know that [no store with the latest data](../two-histories.md#what-we-rejected) is left.

**Cost.** None.

**Tests.** `TestTheWayForwardFromARestoreOfControlAloneIsToRestoreEveryNodeAfresh`.
