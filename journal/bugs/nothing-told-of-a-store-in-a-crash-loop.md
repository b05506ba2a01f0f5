# Nothing told of a store in a crash loop

**Found by** a tester of control, from reading, and then shown on four real stores.

**Symptom.** A store that was killed every five seconds was `active` in `status` whenever it was up, and met no alert's condition for long enough.
One behind a link of 800 kbit/s stayed behind for the 90 s that it was watched. `status` said so, but no alert would have.

**Cause.** Each start resets the wait for a repair, and that of `RangefeedNodeDown`. No alert looked at slow stores.

**Fix.** `status` names a store that has restarted more than three times in a quarter of an hour. The alerts `RangefeedNodeRestarting` and `RangefeedStoreSlow` are new.
Placement later came to take a store off its plan once that has restarted at least every 30 s for two minutes. It does not while another store restarts too, since a range that crashes its stores would be taken to the rest.
The store that first showed it now had no replica after two minutes, and had its share again within a minute of its last restart.

**Cost.** Those moves. A control node counts only the restarts that it has seen since its own start.

**Tests.** `TestOnlyALaterStartCountsAsARestartAndOnlyForAWhile`, `TestACrashLoopIsAnUnbrokenRunOfRestarts`, `TestAStoreThatKeepsRestartingIsReplacedUnlessAnotherDoesToo`, `TestStatusNamesAStoreThatKeepsRestarting` and `TestEveryAlertIsTestedAndInTheRunbook`.
