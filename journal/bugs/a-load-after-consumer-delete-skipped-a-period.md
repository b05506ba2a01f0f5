# A load after `consumer delete` skipped a period

**Found by** a tester of the sinks, in PostgreSQL with `--history`.

**Symptom.** Run a cluster with `--gc-ttl 12s --max-hold 13s`, and a sink with `--period 30s`, which is then audited in pieces. Stop the sink twenty seconds into a period, and run `rangefeed consumer delete NAME`, as some errors advise.
Start it at once with `--resend TABLE`, and have that load take three seconds. The sink says that the period will never be closed, because the stores no longer have its history, though they have all that the stored pieces lack.
Without the load, or without the deletion, the period is closed. With the default retention, the same takes a period of a day.

**Cause.** During a load the column `checkpoint` is null, so `auditPeriods` acknowledges the sink's very beginning as `NAME.periods`. A hold that is there absorbs that, but a new one is refused as too old.
The sink then skips every period that began below the horizon, without asking whether the stored pieces reach past it.

**Fix.** The hold's checkpoint is taken from the progress itself, which has one during a load too, so the hold is placed again at the last piece. A refused acknowledgement skips a period only if the horizon lies above its last piece.

**Cost.** None.

**Tests.** `TestLoadAfterItsNameWasReleasedSkipsNoPeriod`.
