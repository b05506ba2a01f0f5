# A forced collection stopped all later ones

**Found by** a tester of the operator's tools, from a lead by a tester of the feed.

**Symptom.** Start control with `--gc-ttl 2s`, and run `rangefeed consumer ack stalled now`. Four seconds later, run `rangefeed gc --horizon -1s --force`, which is the runbook's last resort for a disk that fills.
The horizon then stands still until that consumer's hold lapses, for up to 72 hours, and the disks fill again. `consumer list` shows nearly all of the hold as left, although the consumer can never resume.

**Cause.** `Policy.lowestHold` counts a hold that lies below the horizon, and `Advance` never passes that.

**Fix.** This is a proposal, and has not been made. Leave such holds out of `lowestHold`, and list them as lapsed.

**Tests.** `TestAConsumerThatWasLeftBehindByForceHoldsNoHistory` is marked as expected to fail.
