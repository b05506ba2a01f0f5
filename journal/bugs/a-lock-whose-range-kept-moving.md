# A lock whose range kept moving held the checkpoint

**Symptom.** A dead client had left a lock without a `min_commit_ts`. Its range moved twice a second, each time to a store that then led it. The checkpoint stood for all 20 s.

**Cause.** Such a lock is not pushed for a second, by the oracle's clock and by the store's. A snapshot began the store's second anew.

**Fix.** Locks that come in a snapshot do not become young again. Their second is then measured by the oracle's clock alone.

**Cost.** If the oracle's clock leaps just then, a living client's lock that came in a snapshot may be pushed before its second is over. A prewrite that meets such a lock may be refused at once, where it used to wait a little.

**Test.** `TestALockWhoseRangeKeepsMovingDoesNotHoldTheFeed`.
