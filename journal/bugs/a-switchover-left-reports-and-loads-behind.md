# A switchover left reports and loads behind

A review of the switchover found both. A sink could commit or discard on the demoted cluster after its record had been passed on, which the promoted one took for complete. And a load from before the standby's backup was refused only after the switchover.

**Cause.** `demote` read the record without closing it, and control did not know when a snapshot had begun.

**Fix.** `demote` closes the record as it reads it, until the demotion is undone. A sink is told to wait, since earlier releases pass over refusals. Sinks and named feeds tell control when their snapshot began, and `demote` and `promote` check that.

**Test.** `TestANewClusterHasEachFactOrKnowsThatItIsMissing` and `TestASwitchoverWaitsForALoadFromBeforeTheStandbysBackup`.
