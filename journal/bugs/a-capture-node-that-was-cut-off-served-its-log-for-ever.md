# A capture node that was cut off from control served its log for ever

**Symptom.** An open feed on such a node went on replaying changes that a restore had undone, and handing out positions of a timeline that had ended, for as long as the cut lasted.

**Cause.** A node learns of a new timeline only from control, and took silence for good news.

**Fix.** A feed sends only heartbeats once its node has not heard the oracle's mark rise for four seconds. Whatever the clock says, it sends no checkpoint over two seconds beyond the mark that it has heard.
The node reports no higher checkpoint either, so the Go client leaves it.

**What we got wrong at first.** We took any notice for word from control. A control node that is cut off from the other two goes on sending them, so a capture node beside it still replayed for ever.

**What cannot be fixed.** A feed that was open before the restore can still deliver for those four seconds, or until the first restored store has rejoined. Asking control before each batch would not
close that, since control does not know yet either, and bytes that are in the socket arrive later still. Such a reader has only what a faster one would have had before the restore, and its position is refused afterwards.

**Cost.** Replays stop while control has no quorum or no oracle, and live feeds on a node that is cut off from it. After control has been away for over two seconds, the first checkpoint waits for its next notice.

**Tests.** `TestNoCheckpointIsFarBeyondTheMarkThatItsNodeHasHeard`, `TestAFeedWaitsWhileItsNodeMayHaveMissedARestore`, `TestAPositionFromANodeThatMissedARestartOfControlIsNotRefused` and
`TestAReplayWaitsWhileItsNodeHearsOnlyAControlNodeWithoutAQuorum`. `TestAFeedThatIsOpenDuringARestoreSendsNothingMoreOfWhatWasLost` is expected to fail.
