# A slow reader kept erased values in its spool

**Found by** an outside test of the promises.

**Symptom.** A reader without a name replayed history at 200 changes a second. Ninety seconds after `gc --force`, a deleted phone number was still on the capture node's disk, and was still being served. The manual says 20 seconds.

**Cause.** [Forgetting](../forgetting-in-capture.md) covered the logs and the spill. A spool went only when its readers had left it or had stalled.

**Fix.** The same pass deletes each spool that begins below the horizon of any of its keys. Its readers ask the stores, which refuse those that are below the horizon.

**Cost.** A named consumer that is further behind than `--gc-ttl` draws the horizon along behind it. If it takes over ten seconds to read one spool, the rest of that and the next are read from the stores again. We have not measured that.

**Test.** `TestASpoolGoesOnceTheHorizonOfItsKeysHasEnteredIt`.
