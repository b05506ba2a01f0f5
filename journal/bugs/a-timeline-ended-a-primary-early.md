# A new timeline could end a primary a second before its time to live

**Found by** reading the code. We have shown it only on one range's logic, and not on real processes.

**Symptom.** A commit or a heartbeat rolled its primary back, though up to a second of its time to live was left. The abort was clean.

**Cause.** A store [ends a primary whose time to live had passed](a-transaction-committed-across-a-restore.md) at the timeline's first timestamp. If control gets no timestamp within a second as it begins a timeline,
it takes the oracle's mark for the first, and that can be a second ahead.

**Fix.** The time to live must also have passed by the store's fence. A restored store takes a fence before it serves, so it spares no more than it did.

**Cost.** None.

**Tests.** `TestScripts/timeline` in `internal/store/txn`.
