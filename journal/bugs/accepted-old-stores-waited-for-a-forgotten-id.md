# Old stores that had been accepted waited for a forgotten id

**Found by** a tester of the operator's tools.

**Symptom.** Back up three stores. Replace one's disk with an empty one, and wait for `ready`. Then put all three stores' directories back from the backup, and start control with `--accept-old-stores`, as [backup.md](../../docs/copied-directories.md#only-old-disks-of-the-stores-are-left) describes.
The replaced store sets its data aside, because it "was removed from the cluster". The other two wait for it for good, and `rangefeed store lost` answers that there is no such store. Without the replacement, the procedure works.

**Cause.** Control forgets an id once no range needs it, and the order brings none back. A replica never goes on without a forgotten store, since waiting for one otherwise shows that it is out of date.

**Fix.** The order gives the ids that are gone their entries back, as displaced stores. One whose old disk is started goes on from that disk's last start. One that is waited for can be given up with `rangefeed store lost`. The rest are forgotten again once no range needs them.
Until the order is carried out, control talks to no store or capture node, since those never unlearn that an id is gone.

**Cost.** Only the highest 1,024 such ids come back.

**Tests.** `TestOldStoresAreAcceptedThoughOneWasReplacedSinceTheBackup` and `TestARecalledIDGoesOnFromItsDisksLastStart`.
