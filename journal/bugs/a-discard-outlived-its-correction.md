# A discard outlived the correction that it counted on

**Found by** a developer of the sinks, from a tester's lead.

**Symptom.** A bad value was corrected in the store and discarded, and the sink stopped before it had read the correction. The cluster was then restored without the correction.
The sink went on and exited with 0, with no letter, though the store had a value that the table lacked.

**Cause.** A discard looks the key up above the checkpoint, and only the checkpoint's history was stored.

**Fix.** The commit of a discard stores the position of that look too. The commit that passes it, or the next discard, presents it to the cluster, and the sink exits with 4 if it is lost.

**Cost.** One empty snapshot in a run that discards, and one more call later.

**Tests.** `TestSinkStopsIfARestoreLosesTheCorrectionOfADiscard`.
