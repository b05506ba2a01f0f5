# A client wrote to a restored copy

**Symptom.** A copy of a cluster was started at the address of the original's control node. A running client took that for a restart, and the copy acknowledged its commits.

**Cause.** The copy had the original's cluster id, and nothing else that a client sees differed from a power cut.

**Fix.** Control [notices copied directories](../copied-directories.md), and serves them only under a new id. `TestNoClientTakesARestoredCopyAtTheSameAddressesForItsCluster` checks that.
