# A scan missed a locked key whose value was empty

**Symptom.** While another transaction had a lock on a key with an empty value, `kv get` said "not found", and `kv scan` left the key out and exited with 0.
So did `Iter` of a client from `client/kv`.

**Cause.** TiKV's scanner reads a locked key again with `Get`, and takes an empty value for none.

**Fix.** `client/kv` reads the locked keys of each page before the scanner sees it, and goes by the store's `not_found`.

**Cost.** A scan now waits for the locks of a whole page, even if its caller would have stopped sooner. A locked key that has no value is read twice.

**Test.** `TestAnEmptyValueIsReadWhileAnotherTransactionHasALockOnIt`.
