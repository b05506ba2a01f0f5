# Old stores that had been accepted included a later one

**Found by** a tester of the operator's tools.

**Symptom.** Back up three stores, add a fourth, and move a range to it. Put the three back, and start control with `--accept-old-stores`, but leave the fourth its disk, against [the procedure](../../docs/copied-directories.md#only-old-disks-of-the-stores-are-left).
It is admitted, with replicas of the history that was given up, and a range could then not be moved to it. In another run the old stores set their data aside, and the range had no leader.
Two such stores would be a quorum of that history.

**Cause.** The order admits whatever disk each store next starts from. Control does not know which moment the operator means.

**Fix.** The order names the moment, with `--old-stores-from`. Each disk already records the last timestamp that its store had heard. A store whose disk has a later one exits with its data in place, unless it has been admitted since the order.
A store that has run through the order is made to join again, and is judged in the same way.

We found two rules that need no moment, and both refuse sound disks. To refuse a store that is younger than another accepted disk would refuse the backup's own stores, if one was down when it was taken.
To refuse a disk that is as late as control's record would stop a whole cluster that was given the order by mistake.

**Cost.** One more flag, which the order requires. A disk's timestamp can trail its last write by about a second, so one that has gone on for less than that passes for old. The operator must not give a time at which the stores had gone on.

**Tests.** `TestAStoreThatWasAddedSinceTheBackupIsNotAcceptedWithOldStores` and `TestOnlyDisksFromTheGivenMomentAreAcceptedAsOld`.
