# A node that was short of CPU let a flood in

**Symptom.** `TestAFloodOfCallsWaitsInItsSockets` failed once in a hundred runs with four or five busy processes on each core, and in one of five with eight. Over 2,000 calls were let in at once.

**Cause.** The test was right. Nobody waited for a turn while clients sent under 128 KiB a second, and that was judged by the clock alone. It is 4,700 small calls a second.
A starved node sets up fewer than that, so the flood never looked like one, and each pause also earned it a new burst of over 1,000 calls. Nearly all the goroutines at the peak had not yet begun to run.

**Fix.** [Below that rate](../../internal/throttle/allowance.go), too, a node lets in only one round's bytes until the scheduler has made a round.

| On two cores shared by twelve such tests and other work | Runs | Peak of goroutines | Over 2,000 |
|---|---|---|---|
| Before | 51 | 465 to 3,219 | 11 |
| With no calm rate at all | 57 | 281 to 347 | 0 |
| After | 237 | 388 to 726 | 0 |

**Cost.** For each 4 KiB and core, one reader lets the other goroutines run first. With cores to spare that takes no time.

**Failed attempts.** Smaller turns did not help, nor did letting nobody past a connection that waits, nor counting only runnable goroutines. All left the calm rate as it was.

**Tests.** `TestBytesWithinTheCalmRateLetOtherGoroutinesRun`, and the first test unchanged.
