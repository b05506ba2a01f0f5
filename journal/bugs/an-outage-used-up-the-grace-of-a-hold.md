# An outage used up the grace of a hold

**Found by** a tester of the core.

**Symptom.** `gc --force` passed the hold of a consumer that had read on. Capture was down for longer than the hold had left, either before the force or after it. The horizon then went on, and the consumer's acknowledgement was refused, although outages are not to count.

**Cause.** Two rules took a hold below the horizon for one that is over. An outage of capture counted as a leap only while some hold was at or above the horizon. And leaps below the horizon were forgotten, so the hold at once became older by each of them.

**Fix.** Both go by the lowest hold that has not lapsed, as the horizon itself does.

**Cost.** If capture is gone for good, collection no longer goes on by itself 90 minutes after a force. Start a capture node, which needs no data, and delete the consumers. Each further force still works without one.

**Tests.** `TestAHoldInItsGraceDoesNotAgeThroughOutages`.
