# Two refusals about backups gave no way forward

Both bugs are open.

**Found by** a tester of the operator's tools, as leads.

**A demoted cluster after `recover ranges`.** Its backup is at its final timestamp, which lies before the loss. So each was refused, with the advice to run it again.
The refusal now names `demote --undo` and the promoted cluster. To allow the backup would hide the loss, since a restored cluster inherits only those after its backup's timestamp.

**A damaged file `cluster`.** Every reader of a location begins with that file, so a restore stops there, though the backups are sound. No fix has been built.
Their manifests name the cluster too, but that file is what shows a manifest to be foreign. A restore would have to make sure that all manifests and segments agree.

**Cost.** None.

**Tests.** `TestABackupIsToBeRunAgainOnlyIfItWouldThenFollowTheRecovery`. `TestADemotedClusterCanBeBackedUpAfterARecovery` and `TestASoundBackupIsRestoredThoughTheLocationsOwnerIsDamaged` are marked.
