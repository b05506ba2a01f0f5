# Accepting old stores declared no loss

**Symptom.** After `store accept-old`, a period that was read by bare timestamps lacked the commits that had been given up, and its audit agreed.

**Cause.** The order only made the cluster refuse earlier positions, and a bare timestamp has no history to refuse.

**Fix.** The order declares a loss. That begins at the horizon, since `--old-stores-from` says only how new the disks may be. `TestAcceptingOldStoresDeclaresALoss` checks that.
