# A store hung, half alive, when its log failed

**Symptom.** In the "bad disks" fault run (seed 105, at `0e2a986`) a range stayed without a leader after the faults had ended, and the
checkpoint stood still. One store answered control but no peer.

**Cause.** Its goroutines showed it. Pebble panics when a write meets a log that has already failed, as on a full disk. The panic
unwound the loop into `close`, which waited for the sweeper, which was waiting for the loop. So the process neither worked nor
died, and since it still reported to control, it was never given up on.

**The first fix was not enough.** It recovered that panic around the two calls that commit, and released the loop's waiters as it
unwound. The test written for it failed at once: Pebble panics in other calls too, opening among them. And `close` would
still have waited for anyone stuck on the disk.

**Fix.** Pebble no longer hears of a failed write. The file system under it stops the store at the call that fails, so nothing is
recovered. The loop runs on a goroutine of its own, where a panic has nothing to unwind into.

**Test.** `TestAFailureOfAnyWriteIsFatalAndLosesNothingSynced` fails each of some 170 creates, writes and syncs in turn, once and for good,
and then cuts the power. `TestAPanicOnTheLoopEndsTheProcess` panics while another goroutine is stuck. They catch the planted bugs
`pebble-hears-failure` and `panic-waits`.
