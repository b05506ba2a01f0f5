# `kv scan` with the largest limit printed nothing

**Found by** a tester of reads.

**Symptom.** `--limit 18446744073709551615` printed no key, and exited with 0.

**Cause.** The limit was converted to a signed number.

**Fix.** It stays unsigned.

**Cost.** None.

**Tests.** `TestAnEmptyValueIsReadWhileAnotherTransactionHasALockOnIt`.
