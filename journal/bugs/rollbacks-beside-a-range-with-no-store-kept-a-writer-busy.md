# Rollbacks beside a range with no store up kept their writer busy

**Found by** a tester of the fixes.

**Symptom.** Kill all three stores of one range, and have a writer with `client/kv` try 6,500 transactions there in half a minute. Twenty seconds after its last it still had 6,800 goroutines, and kept one or two cores busy.

**Cause.** As [in a range without a quorum](rollbacks-in-a-dead-range-starved-their-writer.md), TiKV's client tries each rollback hundreds of times. But it sends nothing to a store that it cannot reach, and only looks the range up again, so `client/kv` saw no reply to act on.

**Fix.** Once rollbacks have been looking one range up for three seconds, `client/kv` lets 256 of those look-ups through each second. It tells the rest that the range has no replicas, which is the one answer after which the client gives up.
The same writer now has 180 goroutines when it stops, and uses no CPU after that.

Nothing in a look-up says that it is for a rollback, and other callers must be left to wait for the range. So `client/kv` looks for the client's `cleanupMutations` among its callers.
If a later release renames that, nothing is given up, and the test fails.

**Cost.** The locks of a rollback that was given up stay until their time to live has passed. Each look-up reads sixteen frames of its stack.

**Tests.** `TestRollbacksDoNotPileUpBesideARangeWithNoStoreUp` and `TestARollbacksLookUpIsGivenUpOnlyIfManyHaveLongAskedForItsRange` in `client/kv`.
