# A full or damaged store deleted the last copy of commits

**Found by** an outside tester, in two ways.

**How it showed.** `recover ranges` gave up a store that had the only copy of a commit. If that store returned on a full disk, it deleted its data five seconds later.
If it returned with a damaged file after `--gc-ttl`, it retired its data and deleted that a second later.

**Cause.** Three places decided on a deletion, each with its own proof. `awaitRoom` asked only for full replication. `retire` asked whether the store was written off,
but a damaged store does not know its id. `deleteRetiredOnceRepaired` looked only for losses above the horizon.

**Fix.** `deleteIfSpare` is the only deletion. A running store writes an empty file into its data for each loss that it outlives, and data without the file for the latest loss is kept.
So is data without this cluster's label. That also covers a store that returns after `recover control` or `restore --copied`.

We weighed two other rules. The store's id in a label would miss data that was retired before the recovery. Keeping all data once a cluster has had any loss is safe,
but such a cluster would never again clear a disk unaided.

Our first version stopped naming such data `cluster-0-`, which seemed needless. A tester of the fix took the store back to the release before, which goes only by that name, and it deleted the data. The name is back.

**Cost.** One empty file for each loss, which earlier releases ignore. A full store that was given up stays stopped until it is given room.

**Test.** `TestOnlyDataThatHasOutlivedTheLastLossIsDeleted` in `internal/store`.
