# A store hung, half alive, when its log failed

**Symptom.** In the "bad disks" fault run (seed 105, at `0e2a986`) a range stayed without a leader after the faults had ended, and the
checkpoint stood still. One store answered control but no peer.

**Cause.** Its goroutines showed it. Pebble panics when a write meets a log that has already failed, as on a full disk. The panic
unwound the loop into `close`, which waited for the sweeper, which was waiting for the loop. So the process neither worked nor
died, and since it still reported to control, it was never given up on.

**Fix.** That panic now stops the store like any other disk error. Any other panic on the loop releases its waiters, and ends the process.

**Test.** None of its own yet. The fault run meets this race only now and then, so its passing proves little.
