# A commit that was asked again while the first call ran on was torn, or made twice

**Found by** a tester of the clients.

**Symptom.** An asyncio program called `commit()` of `rangefeed.writer` through `asyncio.to_thread`, under a deadline of a second, and asked again when that passed. The stores paused for 1.3 s.
Of 24 bookings, 13 had their two keys at different timestamps, four were told the wrong one, and one was told of an abort and was counted twice.

**Cause.** A deadline does not stop the thread. Both calls locked the keys, and each wrote its own commit timestamp into the transaction that they shared.

**Fix.** The calls of one transaction's `commit`, `put` and `delete` take turns, so a second commit gets the first one's outcome, or goes on where that stopped. `Transaction.java` had the same fault, and has the same fix.

**Cost.** None.

**Tests.** `test_a_commit_waits_for_one_that_is_still_running` in `python/tests/test_writer.py`, and `TestThreadsThatCommitOneJavaTransactionAreToldTheSame`.
