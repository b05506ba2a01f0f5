# A reload never ended under a `statement_timeout`

**Found by** an outside test of the ledger.

**How it showed.** To put one row back, a reload searched 600,000 changes in one statement. That timed out again and again, and no period closed.

**Cause.** The search cannot be split, and ran under the role's timeout.

**Fix.** A reload's own statements run without it, as a migration does. The timeout goes on bounding their waits for locks.

**Test.** `TestAReloadOutlastsTheStatementTimeout`.
