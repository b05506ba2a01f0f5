# A change of authority stranded running writers

**Found by** a tester of security.

**Symptom.** After the three steps of `docs/security.md`, a running writer failed every transaction with "wait for the oracle: context deadline exceeded". A new process with the same files committed at once. TiKV's own Go client stopped too.

**Cause.** `kv.Open` and the stock client read the authorities once for connections that they dial again and again. `pdconn` hides the handshake's error behind the deadline.

**Fix.** `client/kv` reads the authorities for each handshake with control, and for each of its own checks. When a request to a store fails and that file has changed, it has the stock client dial that store afresh.
A wait for the oracle that times out gives the last try's error. The stock clients cannot be changed, so the first step says to restart those.

**Cost.** With TLS, each failed request reads that file. The first failure after a change ends the other requests to that store, which are repeated.

**Tests.** `TestARunningClientFollowsAChangeOfAuthority` in `client/kv`.
