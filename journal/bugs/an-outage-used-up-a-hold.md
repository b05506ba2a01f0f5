# An outage used up a hold

**Found by** testers of replication and of certificates.

**Symptom.** Control was paused, or its certificates had expired, for longer than a consumer's hold. Just afterwards, the consumer got `resume_too_old` for changes that it could never have read. An outage of capture did the same.

**Cause.** Time was left out of ages only if timestamps skipped it, as when a new oracle took over. An oracle that kept its epoch aged history, though it could serve nobody.

**Fix.** History ages only while consumers' progress is possible, whatever stops it. Time in which the resolved timestamp of all keys stands still is recorded as a leap. While some consumer holds history, so is time in which the checkpoint of some shard of capture does.
Without a hold capture does not count, since a cluster that has none must still collect its garbage.

**Cost.** The stores keep more history after an outage, and while capture is away beside a hold they collect nothing new. The first two seconds of each wait still count, or a writer that held the checkpoint again and again could stop collection.

**Tests.** `TestNoOutageUsesUpAHold`, `TestOnlyTimeWithProgressAgesAHold` and `TestKeysAreCapturedOnlyAsFarAsEveryShardHasANodeThatIsUp`. `TestHistoryAgesAgainAfterALeap` expected a hold to lapse with no capture node, and now has one.
