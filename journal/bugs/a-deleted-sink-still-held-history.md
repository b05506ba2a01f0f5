# A deleted sink still held history

**Found by** a tester of the operator's tools.

**Symptom.** Start control with `--gc-ttl 2s`, run `rangefeed sink postgres --name billing --history` for a few seconds, and stop it. Retire it as the runbook says, with `rangefeed consumer delete billing`.
The consumer `billing.periods` stays, and the horizon stands at it until its hold lapses, for up to 72 hours. Deleting that name too lets the horizon go on.

**Cause.** `DeleteHold` removes one hold and the sink's report. The report names the sink's other consumers, and they are not looked at.

**Fix.** This is a proposal, and has not been made. Delete with a sink those of its consumers that no other sink reports, since partitions share the one that closes periods. Or have the verb name what is left.

**Tests.** `TestDeletingARetiredSinkReleasesAllThatItHeld` is marked as expected to fail.
