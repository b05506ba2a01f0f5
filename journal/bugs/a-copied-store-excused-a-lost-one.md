# A copied store went on without a lost one

**Symptom.** Only two stores had a commit. One lost its disk, and the other was started from an older copy of its directory. The range went on without the commit, and nothing said so.

**Cause.** A restarted replica does not wait for a store that is lost, because it takes its own disk to be the latest.

**Fix.** A store [notices that its directory is a copy](../copied-directories.md), and then waits until an operator accepts it, which declares a loss. `TestACopiedStoreAndALostOneLoseNoCommitInSilence` checks that.
