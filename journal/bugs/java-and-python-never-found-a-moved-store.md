# TiKV's Java and Python clients never found a store that had moved

**Found by** a tester of the writers.

**Symptom.** A store restarted at another address and led a range again. Both clients failed at every try for as long as the tester waited. [Python's commits can then return with nothing written](../../README.md#known-issues).

**Cause.** Neither client forgets a store's address after a refused connection, and the cluster cannot reach them to say so.

**Fix, not yet made.** It has to be made in those clients. `rangefeed.writer` and `Transaction.java` passed the same test.

**Tests.** `TestStockJavaFindsAStoreAtANewAddress` and `TestStockPythonFindsAStoreAtANewAddress` in `integration` are expected to fail.
