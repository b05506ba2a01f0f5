# A second loop over Python's transactions lost a change

**Found by.** A tester of the fixes.

**Symptom.** A program with asyncio left a loop over `feed.transactions()` and began another. It got 39 of 40 changes, and no error. In another run its position was refused as diverged.

**Cause.** A transaction is known to be whole when the next event has come, and the loop kept that event to itself. Leaving the loop closes the feed, but with asyncio only later. The digests had counted the event already.

**Fix.** The event is put back into the feed before the transaction is handed out.

**Cost.** None.

**Tests.** `test_a_second_loop_over_transactions_misses_nothing`. `TestPythonPackageIsTypedAndPassesItsOwnTests` runs it.
