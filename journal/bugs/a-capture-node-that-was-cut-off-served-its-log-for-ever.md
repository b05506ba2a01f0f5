# A capture node that was cut off from control served its log for ever

**Symptom.** An open feed on such a node went on replaying changes that a restore had undone, and handing out positions of a timeline that had ended, for as long as the cut lasted.

**Cause.** A node learns of a new timeline only from control, and took silence for good news.

**Fix.** A feed sends a batch only under a *lease*: a quorum of control has named its timeline, in answer to a question that is at most half a second old, and that the feed has not yet used
for 4 MiB. Control holds every store that joins a young timeline for longer than that. So once any restored store serves, no node begins a batch of the old timeline. A node's feeds share one
question at a time, and renew it early. This covers snapshots, a shard's audit, and batches that a merged feed has read ahead.

Whatever the clock says, a feed sends no checkpoint over two seconds beyond the mark that it has heard. The node reports no higher checkpoint either, so the Go client leaves it.

**What we got wrong at first.** We took any notice for word from control. A control node that is cut off from the other two goes on sending them, so a capture node beside it still replayed for ever.
We then waited for the oracle's mark to rise, but for four seconds, and nothing kept a restored cluster from serving sooner. A question for each batch would have cost a replay a round trip for each.

**What cannot be fixed.** A batch whose check has passed may be delayed for any time: in a paused process, in a socket or in the reader's buffer. No sender can tell that from a slow reader.
And until a restored store rejoins, stores that are being restored are stores that are down, whose latest disks may yet return.

**Cost.** Feeds and snapshots pause while control has had no quorum for half a second. A node that serves asks control ten times a second, and a replay waits for a round trip every 4 MiB. After a restart of the
cluster, stores join 550 ms later. A merged feed that is between checkpoints when a timeline ends now closes, as others do, and its reader resumes it.

**Tests.** `TestAFeedThatIsOpenDuringARestoreSendsNothingMoreOfWhatWasLost`, `TestAStalledFeedSendsNothingOfWhatARestoreHasLost`, `TestNoStoreJoinsANewTimelineWhileALeaseOfTheOldMayRun`,
`TestNoCheckpointIsFarBeyondTheMarkThatItsNodeHasHeard`, `TestAFeedWaitsWhileItsNodeMayHaveMissedARestore`, `TestAPositionFromANodeThatMissedARestartOfControlIsNotRefused` and
`TestAReplayWaitsWhileItsNodeHearsOnlyAControlNodeWithoutAQuorum`.
