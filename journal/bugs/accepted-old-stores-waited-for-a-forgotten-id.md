# Old stores that had been accepted waited for a forgotten id

**Found by** a tester of the operator's tools.

**Symptom.** Back up three stores. Replace one's disk with an empty one, and wait for `ready`. Then put all three stores' directories back from the backup, and start control with `--accept-old-stores`, as [backup.md](../../docs/backup.md#only-old-disks-of-the-stores-are-left) describes.
The replaced store sets its data aside, because it "was removed from the cluster". The other two wait for it for good, and `rangefeed store lost` answers that there is no such store. Without the replacement, the procedure works.

**Cause.** Control forgets an id once no range needs it, and the order brings none back. A replica never goes on without a forgotten store, since waiting for one otherwise shows that it is out of date.

**Fix.** This is a proposal, and has not been made. Let the order admit forgotten ids again, or count them as lost until the ranges have three replicas. For now, the page states the limit.

**Tests.** `TestOldStoresAreAcceptedThoughOneWasReplacedSinceTheBackup` is marked as expected to fail.
