# TiKV's Python client could not end an expired lock

**Symptom.** Found in review. A read or a commit that met an expired lock failed with `unknown method KvCleanup`. It was rare, since the feed ends a silent client's locks about when they expire.

**Cause.** That client asks for a primary's fate with `Cleanup`, which is older than `CheckTxnStatus`. Stores did not serve it.

**Fix.** `Cleanup` is a check of the status. The client names no time, which in TiKV rolls back even a live primary. Here the store's fence decides whether it has expired.

**Cost.** If the primary is alive, the request waits for it for up to 1.5 s, and is then refused as busy. A client whose retries run out gives its caller an error.

**Tests.** `TestStockClientsEndAnExpiredLockInTheirWay` and `replica/cleanup_test.go`.
