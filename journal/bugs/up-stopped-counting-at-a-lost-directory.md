# `up` stopped counting its stores at a lost directory

**Found by.** A tester of the fixes.

**Symptom.** The second store of a kept cluster of five lost its directory, which a store survives. `up --data DIR` then started three stores without a word, and the cluster did not become ready.

**Cause.** [The count of kept stores](up-forgot-its-stores.md) ended at the first directory that was missing.

**Fix.** A store counts if it has left a directory or a log.

**Cost.** To be rid of the last store for good, delete its log as well as its directory.

**Tests.** `TestAStoreThatHasLostItsDirectoryStillCounts`.
