# A failover billed what a running sink had discarded

**Found by** a tester of the sinks, by reading.

**Symptom.** A sink with `--discard-until` gave up a version that a constraint refused, and closed its period. A failover lost that commit, and the constraint was gone too. The same process then billed the version, and the period's state changed.

**Cause.** Only a start asks the cluster whether the destination has all its discards. A new connection relied on the orders, which cover only what is still refused.

**Fix.** A process remembers the versions that it has given up, and names them to its later connections as `--discard KEY@TS` would. To ask the cluster instead would have stopped a sink that can mend the loss by itself. It does ask once it has over 16 MiB of them.

**Cost.** That memory.

**Tests.** `TestRunningSinkDiscardsAgainWhatAFailoverHasLost`.
