# A consumer that was left behind stopped collection

**Found by** a tester of the feed, and shown by a tester of the core.

**Symptom.** Start control with `--gc-ttl 2s`, acknowledge the present under a name, and a few seconds later run `rangefeed gc --force` with a later horizon. The consumer now gets `resume_too_old`.
But the horizon stays where it was forced to, and `consumer list` shows nearly 72 hours of hold left. It moves once the consumer is deleted. So after the runbook's last resort for a filling disk, the disk goes on filling.

**Cause.** `lowestHold` in `internal/control/horizon/horizon.go` counts every hold that has not lapsed, even one below the horizon, for which no history can be of use.

**Fix, not yet made.** Pass over the holds that are below the horizon, and show no time left for them. One that has begun a new snapshot is held from there, and must still count.

**Tests.** `TestAConsumerThatWasLeftBehindHoldsNoHistory` in `internal/control/horizon` is expected to fail.
