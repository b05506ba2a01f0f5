# An old disk undid commits if a store that its range had just left was lost too

**Symptom.** A range on stores 1, 2 and 3 moved from 1 to 4 while 3 was away, and committed. Then store 1 was given up, store 4 was away, and store 2 started from a copy
that was older than the move. Stores 2 and 3 elected a leader without those commits, although only one of the range's present disks was bad. It also took that
control had no count of store 2's synced writes since the copy: the move fell within a second of it, or store 2 was cut off from control.

**Cause.** Stores 2 and 3 saw just what they would have seen if nothing had happened but the loss of store 1, and then they must go on. Only store 4 or control could have told them.

**Fix.** Two rules, which together leave no quorum of the old voters ignorant of the move.

- A range leaves joint consensus only once control has durably recorded the counts of a majority of the old voters, from after they had saved the joint state. The leader names the counts, so a store that is
  cut off from control is covered. They go into the roster, where a join comes wholly before or after them, and control admits no older disk.
- A disk that is admitted may have the move in its log without knowing that it was committed. So a replica that has restarted also asks the members of such a move, whether the log is its own or a witness's.

**What would not do.** To wait until both staying voters have the move stops the repair of one that has died meanwhile, and a second move defeats it. To ask every store in the cluster lets any that is down stop the range.
The first form of the second rule also made a voter wait for those members' logs. Five seeds in 9,000 then left a range without a leader, since the longest log was a learner's. Their answers are enough:
`TestAMoveThatWasNeverCommittedKeepsNoRestartedVoterFromElecting`.

**A store that had left undid the move.** Review found this with random chains of moves, in about one run of 150. A replica that a move had replaced started from a disk with that move in its log. It was not among the new voters, so the answers of two of
those were enough, though one might be an old disk, or lost after a later move. It and a voter that had missed the move then elected a leader, which committed an entry in the place of another. So such a replica now needs all
of those voters, as a member does, and lost ones excuse no majority. So one that restarts during its move also waits for the incoming store. The test is `TestAStoreThatTheRangeHasLeftDoesNotUndoItsMoves`.

**A move back defeated that.** A replica knows the voters that have replaced it by their higher ids. But control would promote a replaced voter again, if a move was undone before its removal. The simulation's control never did.
Now a learner from before the newest voter cannot be promoted: control removes it and adds a new one, at the cost of a snapshot. The tests are `TestAStoreThatTheRangeHasLeftDoesNotUndoAMoveBackToAnEarlierVoter` and `TestAVoterThatWasReplacedComesBackOnlyAsANewReplica`.

**Cost.** A move takes one more call to its leader and one write of the roster, which moves that run together share. No move ends while control has no quorum. A restart in the moment
before a range becomes joint waits for the incoming store, as one in the joint state always did. The protocols between nodes have changed.
Draining 2,988 replicas from one of nine stores took 14.3 s both at `3b47792` and with this fix, in medians of three runs on 32 cores. The whole run took 13% more CPU, with all fixes since then.

**Tests.** `TestAnOldDiskFromBeforeAMoveIsRefusedThoughItWasCutOffFromControl` lost the commit on real processes without the first rule. `TestAnOldDiskLosesNoCommitThoughAStoreThatTheRangeHasLeftIsLost` now starts
from the oldest disk that control would admit, and fails without either rule. See also `TestARecoveryPeerNamesTheMembersOfAMoveThatItHasYetToApply` and `TestARecordedCountBindsLaterJoinsAndNoneThatCameFirst`.
