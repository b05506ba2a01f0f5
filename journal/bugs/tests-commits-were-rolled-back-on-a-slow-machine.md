# Tests' own commits were rolled back on a slow machine

**Symptom.** Tests of the PostgreSQL sink failed on overloaded cores. We ran them while the test's process was stopped at random for up to 2.5 s. Ten failed in the helper that writes their invoices, with `TxnLockNotFound` or `SelfRolledBack`.

**Cause.** The helpers commit in two phases. If the writer stalls between those, its locks expire, and the stores rightly roll it back. The helpers took that for a failure of the test.

**Fix.** They share `kvtest.Commit`, which begins again after the rollback of a transaction that has taken a second or more, at most five times. The tests of the store and of control keep their single try, since they are about commits.
