# Control refused calls for a moment as the cluster's version rose

**Symptom.** On two busy cores, an audit just after the first stores had joined was refused with "it has yet to sync the new cluster version". The same could follow `upgrade finalize`.

**Cause.** A control node must not serve under a version that its directory does not have yet. Only a background task wrote it there, up to 20 ms later.

**Fix.** A call that finds the directory behind waits for the sync.

**Test.** `TestAControlNodeThatIsCutOffFromAStoreSendsAnAuditElsewhere` found it by chance, and is unchanged.
