# Rollbacks in a range without a quorum starved their writer

**Found by** a tester of the fixes, from a lead in [the fix to the stores](a-dead-range-stopped-writes-to-sound-ones.md).

**Symptom.** A writer with `client/kv` and two threads tries 250 transactions a second in a range that has no quorum. After half a minute its transactions in sound ranges take up to two seconds or time out, and they go on doing so after it has stopped.
Other processes commit at once.

**Cause.** TiKV's client rolls back each failed transaction in the background, and tries until it has slept for twenty seconds. `client/kv` shortens those sleeps, so that is hundreds of tries for each.
The process had 11,000 goroutines, and the rollbacks took all of its CPU.

**Fix.** Once the rollbacks of over 256 transactions are being told that their range has no leader, `client/kv` gives up those that have been told so for three seconds. The stores end the locks, as for a client that has gone.
In the same case the writer then had under 2,700 goroutines, and 600 once it had stopped. None of its transactions in the sound range failed.

If all of a range's stores are down, TiKV's client sends no rollback that could be given up. That took [a fix of its own](rollbacks-beside-a-range-with-no-store-kept-a-writer-busy.md).

**Cost.** The locks of a rollback that was given up stay until their time to live has passed, even if the range is back sooner.

**Tests.** `TestRollbacksAreGivenUpOnlyIfManyHaveLongFoundNoLeader` in `client/kv`.
