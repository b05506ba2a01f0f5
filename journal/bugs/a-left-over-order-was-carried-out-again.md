# A left-over order to accept old stores was carried out again

**Found by** a tester of the operator's tools.

**Symptom.** There were two cases, and in each the cluster refused positions that it held.

1. The time of `--accept-old-stores` was mistyped, and lay over an hour ahead. Nothing happened, until the order was carried out on the running cluster.
2. The flag stayed on the command lines, and the whole cluster was restored within the hour.

**Cause.** The order was good for an hour on either side of its time. And control records that it has carried one out in the very data that a restore replaces.

**Fix.** A node refuses to start with a time that is over a minute ahead, and warns of one that is too old.

In the second case the disks and the command line are exactly what an operator has who means to give the order to a restored control, so nothing in them can decide.
The flags now only keep the nodes away. The order is carried out when an operator runs `rangefeed store accept-old`, which leaves nothing behind that could run again.

To skip the order if control has not run since `--old-stores-from` would depend on a time that the operator need only give roughly, and would then make stores set their only data aside. Nor are the times of control's files evidence, since a snapshot of the file system puts those back too.

**Cost.** One more command, and one more field in the roster. A control that is restored with the flags admits no node until it is restarted without them, or the hour is over. Its log and the nodes' say so.

**Tests.** `TestAnOrderToAcceptOldStoresAtALaterTimeIsRefused` and `TestAnOrderToAcceptOldStoresIsNotCarriedOutAgainAfterARestoreOfControl`.
