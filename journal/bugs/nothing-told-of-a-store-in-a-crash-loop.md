# Nothing told of a store in a crash loop

**Found by** a tester of control, from reading, and then shown on four real stores.

**Symptom.** A store that was killed every five seconds was `active` in `status` whenever it was up, and met no alert's condition for long enough.
One behind a link of 800 kbit/s stayed behind for the 90 s that it was watched. `status` said so, but no alert would have.

**Cause.** Each start resets the wait for a repair, and that of `RangefeedNodeDown`. No alert looked at slow stores.

**Fix.** `status` names a store that has restarted more than three times in a quarter of an hour. The alerts `RangefeedNodeRestarting` and `RangefeedStoreSlow` are new.
Placement is as it was, so it is the operator who stops or drains such a store.

**Cost.** None. A control node counts only the restarts that it has seen since its own start.

**Tests.** `TestOnlyALaterStartCountsAsARestartAndOnlyForAWhile`, `TestStatusNamesAStoreThatKeepsRestarting` and `TestEveryAlertIsTestedAndInTheRunbook`.
