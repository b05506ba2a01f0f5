# An asynchronous batch get waited for a silent store

**Found by** a tester of reads.

**Symptom.** With `EnableAsyncBatchGet`, a `BatchGet` through `client/kv` took 13 s while a store was paused, and 1 s without that setting.

**Cause.** `client/kv` wrapped `SendRequest`, and inherited `SendRequestAsync` unchanged.

**Fix.** The second now calls the first.

**Cost.** A goroutine for each such request.

**Tests.** `TestAnAsynchronousGetGivesUpOnASilentStore`.
