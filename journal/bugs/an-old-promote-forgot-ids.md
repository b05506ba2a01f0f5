# An earlier release's `promote` forgot ids, and a switchover left a hold

A tester of operations found both. The `promote` of d2c6d7c4 said that nothing was lost, and a repeated request was applied twice. After a switchover, a new log under the old name left a consumer `log.at-…`, which stopped collection and the switch back.

**Cause.** Only the command carried the ids, and control believed it. And the place of the log's hold was carried, although its sink was not.

**Fix.** Control refuses a promotion with no loss that carries nothing, and `demote` waits for a standby that can take it all over. A sink that stays behind leaves its place behind.

**Test.** `TestASwitchoverNeedsThisReleaseAndHoldsNothingForTheOldLog`.
