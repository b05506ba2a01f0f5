# A change of authority stranded running writers

**Found by** a tester of security.

**Symptom.** After the three steps of `docs/security.md`, a running writer failed every transaction with "wait for the oracle: context deadline exceeded". A new process with the same files committed at once. TiKV's own Go client stopped too.

**Cause.** `kv.Open` and the stock client read the authorities once for connections that they dial again and again. `pdconn` hides the handshake's error behind the deadline.

**Fix, not yet made.** Have `client/kv` read the authorities for each handshake, with stores as with control, and report the last error of dialling. The stock clients cannot be changed, so the first step now says to restart every writer.

**Tests.** `TestARunningClientFollowsAChangeOfAuthority` in `client/kv` is expected to fail.
