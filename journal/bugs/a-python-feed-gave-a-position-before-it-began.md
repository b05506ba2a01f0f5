# A Python feed gave a position before it had begun

**Found by.** A tester of the fixes.

**Symptom.** A job with asyncio timed out while capture was down, and stored its position. That was checkpoint 0. With the README's `checkpoint or now`, its next run skipped every change since its last.

**Cause.** The fix for [exact positions](a-stored-position-billed-twice-or-skipped-rows.md) gave the checkpoint a value before any node had said where the feed starts.

**Fix.** `feed.checkpoint` raises `AttributeError` until then, as it used to.

**Cost.** None.

**Tests.** `test_there_is_no_position_until_a_node_has_accepted_the_feed`. `TestPythonPackageIsTypedAndPassesItsOwnTests` runs it.
