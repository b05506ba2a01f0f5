# Two standbys were promoted

**Symptom.** After `demote`, and `promote --force --offline` on one standby, a plain `promote` succeeded on a second. Both clusters served.

**Cause.** Like [the undoing of a demotion](a-demotion-was-undone-after-an-offline-promotion.md), a promotion took the lack of a record in the backup location as proof that there had been no other.

**Fix.** Both steps that let a cluster write now follow one rule: every other standby must answer that it has not been promoted, unless the operator names it with `--not-promoted`.
With several standbys, a switchover waits for their next notes, which they write once a second. A lost or forgotten standby holds it up until the operator names it.
We ask only after the log is loaded and counted. To ask earlier would hide the wait, but would miss an offline promotion during a long load.

**Tests.** `TestASecondStandbyIsNotPromotedAfterAnOfflinePromotion` and `TestAPromotionNeedsAFreshAnswerFromEveryOtherStandby`.
