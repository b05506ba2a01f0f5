# A left-over order was carried out again after a restore

**Found by** a tester of the operator's tools.

**Symptom.** `--accept-old-stores` stayed on control's command lines, and within the hour the whole cluster was restored from a backup. Control carried the order out again, so every position was refused.

**Cause.** The record that an order has been carried out is on control's disks. After a restore, the disks and the command line are the same as when it was first given, so nothing in them can tell the two starts apart.

**Fix.** The flags only keep the nodes away. The order is carried out when an operator runs `rangefeed store accept-old`, which leaves nothing behind that could run again.
We rejected the times of control's files as evidence, since a snapshot of the file system puts those back too.

**Cost.** One more command and one more field in the roster. A control that is restored with the flags admits no node until it is restarted without them, or the hour is over. Its log and the nodes' say so.

**Tests.** `TestAnOrderToAcceptOldStoresIsNotCarriedOutAgainAfterARestoreOfControl`.
