# One timeout ended a Python loop as if it had finished

**Found by** an outside test of the clients.

**Symptom.** An asyncio job waited for each item of `transactions()` with `asyncio.wait_for`. After one timeout the loop ended as it does at `until`, and the job exited with 100 of 600.

**Cause.** The loop was a generator, which any exception finishes. The blocking `changes()`, `checkpoints()` and `transactions()` did the same after an exception from a signal's handler. A Python or Java feed that was closed before its `until` looked complete too.

**Fix.** No loop is a generator. The half-gathered transaction is kept in the feed, so a cancelled wait loses nothing. One check, at the one place where a loop ends, raises unless the feed has reached its `until` or has none. Closing only sets a flag and shuts the socket down, which also makes it safe from a handler or another thread, where it used to crash inside `http.client`. Go was right already.

**What it cost.** Leaving `transactions()` no longer closes the feed. An asyncio loop reads the clock for each item, and gives the event loop a turn each millisecond. Without that, a loop that was behind hardly acknowledged or reported.

**Tests.** `TestNoClientsLoopEndsInSilenceBeforeItsUntil`, and three cases in `python/tests/test_feed.py`.
