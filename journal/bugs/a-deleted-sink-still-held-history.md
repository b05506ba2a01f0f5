# A deleted sink still held history

**Found by** a tester of the operator's tools.

**Symptom.** Start control with `--gc-ttl 2s`, run `rangefeed sink postgres --name billing --history` for a few seconds, and stop it. Retire it as the runbook says, with `rangefeed consumer delete billing`.
The consumer `billing.periods` stays, and the horizon stands at it until its hold lapses, for up to 72 hours. Deleting that name too lets the horizon go on.

**Cause.** `DeleteHold` removes one hold and the sink's report. The report names the sink's other consumers, and they are not looked at.

**Fix.** The write that removes a sink's hold also removes those of its other consumers that no other sink reports. Partitions share the one that closes periods, so it goes with the last of them.
If the last two are deleted at the same moment, each may leave it to the other, and `consumer list` then shows it.

**Cost.** A deletion takes one more round among the control nodes.

**Tests.** `TestDeletingARetiredSinkReleasesAllThatItHeld` and `TestPartitionsKeepTheirSharedHoldUntilTheLastIsDeleted`.
