# Planted bugs

This entry records which test caught each bug of [`bugs.txt`](../internal/lab/mutants/bugs.txt). [The manual](../docs/testing.md#run-the-tests) says how to plant them.
A new bug needs a row here, and a test checks that it has one.

## The last run

**Each of the 329 was caught:** those of [deltas](#deltas), those of [a horizon for each span](a-horizon-for-each-span.md), those of [a sink's workers](#a-sinks-workers), those of [the log of decisions](#the-log-of-decisions), the three of `store accept-copy` from `copy-keeps-settled` on, those of [discards](#discards), `parked-misses-writes`, those of [parting](#parting) and of [sequenced commits](#sequenced-commits) and the three named `steady-` and the eight of [beats and rests](quiet-cluster.md) when they were added, and the others at `9b31a07`, with 100 seeds. `make mutants` itself, with its 2,000, has not been run whole on this code.

- The same program ran with `-seeds 100`, on a few bugs at a time, after [two faults of its own](bugs/the-planter-of-bugs-misread-its-tests.md) had been fixed.
  The seeds and all the tests concerned passed with no bug planted.
- The tests of `store/replica` take minutes. So 73 of the 75 bugs that are to meet all of them met only the test that had caught them before, which did so again.
- The simulation runs the code of 145 bugs. It caught 66, half of them within 4 seeds. Any change to the store shifts those numbers.
- Other tests caught 170. The one left, `merge-by-quorum`, fell only to the 99th seed, and now has a test of its own.

A second run, at `1574352` with that test added, had the full 2,000 seeds, which passed with no bug planted. It tried `merge-by-quorum`,
and the four bugs that the simulation used to catch and had missed in 100 seeds. Each of the five was caught both by the simulation and by a test.
No other bug of that run was planted after `9b31a07`.

## Older runs

The last column of the table of bugs is from older code. The simulation then caught 60 by itself, half of them within 5 seeds.
When the simulated oracle began to shed, each of those was planted again, and was still caught within 333 seeds.
All 171 were also [planted at `d541555`](races-and-planted-bugs.md), mostly against only one test each.

| Bugs, in the order of the table below | When the older count was made | Seeds |
|---|---|---|
| The 38 down to `collects-too-far`, and the 24 from `in-flight-ignored` on: the store's path for requests and watermarks | After that path was rebuilt, at commits `5a051de` to `a05ab75` | 100 |
| `pebble-hears-failure`, and the 19 from `commit-overtakes-sync` on: [the engine on disk](log-files.md), which the simulation replaces with its twin | With the commit that added `read-holds-backlog` | 20 |
| The 18 from `scan-ignores-horizon` on, and the five from `panic-waits` on, which concern [nodes that are half alive](stuck-nodes.md) | At `31ec42d`, before the request path and the engine were rebuilt | 2,000 |
| The two from `starts-without-timestamp` on, and the four from `seal-overtakes-reader` on | For `72565e9`, also before | 2,000 |
| The eight from `evidence-unchecked` on: promise 13, which the usual seeds do not exercise | For `4f02b8a`, also before | None |
| The four from `mark-unchecked` on: promise 13 too | With the commit that added them | None |
| The 15 from `short-catch-ups-first` on: [catching up](recent-changes.md) | For `2435216`, also before | 400 |
| The four from `batches-run-ahead` on | For `0c8c459`, also before | None |
| The eight from `laggard-unannounced` on, and `live-too-far`, `live-without-progress`, `laggards-ignored` and `in-flight-unwatched` | With the commit that added the eight | 100 |
| `old-disk-admitted`, and five of those from `tails-ignored` on: [old disks](bugs/an-old-disk-voted.md) | With the commit that added `absent-witness-excused` | 150 |
| The three from `prewrite-answered-early` on | With the commit that added them | 100 |
| The eleven from `oracle-never-sheds` on: [shedding](shedding.md) | With the commit that added them | 20, for one |

Some survived at first, and now have tests written for them: among those are `secondary-against-fate`, `commit-in-flight-ignored`,
`starts-without-timestamp` and `oracle-forgets-epoch`. The simulation's own restores catch `evidence-unchecked`.
The tests named for `ingestion-overtakes-log` and `ingestion-queued` may catch them only in some runs, so each also has a test that always does.
So may those named for `scan-drops-live`, `slice-unresolved` and `follows-before-live`, which the simulation always catches.

## The bugs

In brackets is what gave way: a checker of [the guarantees](../docs/guarantees.md), the simulation's audit of watermarks, answers and terms,
or an assertion in the product or in a simulated client.

| Bug | The rule that it undoes | Seeds until the simulation caught it, at `9b31a07` | A test that caught it | Older count of seeds |
|---|---|---|---|---|
| `unconfirmed` | A range advances only as far as a quorum has confirmed its leader | 26 (a watermark is false) | `TestADeposedLeaderThatStillGetsFencesNeitherAdvancesNorReads` | 9 (a watermark is false) |
| `min-commit-inclusive` | A lock holds its range one below its `min_commit_ts` | 1 (an assertion) | `TestALeapOfTheOraclesClockDoesNotEndAnOldClientsGrace` | 5 (an assertion) |
| `frozen-advances` | A range stops advancing once it is frozen for a merge | not in 100 | `TestAFrozenRangeStandsStillEvenUnderANewLeader` | not in 100 |
| `merge-keeps-watermark` | A merged range takes the lower resolved timestamp | 2 (an assertion) | `TestASplitOrAMergeIsWholeOrAbsentAfterAPowerCutInAnyTurn` | 1 (an assertion) |
| `serves-early` | A leader resolves nothing until it has applied an entry of its own term | 1 (an assertion) | `TestOnlyAStoreThatKeepsLosingTimeWhileItsPeersDoNotHandsOver` | 1 (an assertion) |
| `lock-unwatched` | A new lock in an idle range holds the watermark | 1 (an assertion) | `TestAnOldClientThatOutlivesItsGraceIsPassedButNotHurried` | 1 (a watermark is false) |
| `ack-before-sync` | Raft's acknowledgements wait for the disk | 1 (the audit) | `TestACommitTimestampTakenWhileALockIsInFlightIsStillToCome` | 4 (a watermark is false) |
| `campaign-before-sync` | A candidate's term is on disk before it asks for votes | 4 (a term is not on disk) | `TestACandidateDoesNotLeadATermThatItsDiskHasNotSeen` | 3 (a term is not on disk) |
| `steady-ack-before-sync` | A follower that appends without Raft acknowledges only what is on disk | 9 (a watermark is false) | not tried | |
| `steady-any-log` | It does so only after an entry whose term matches | not tried | `TestASteadyFollowerDoesJustWhatRaftWould` | |
| `steady-any-term` | And only for the leader of its own term | not tried | `TestASteadyFollowerDoesJustWhatRaftWould` | |
| `writes-past-freeze` | A frozen range takes no writes | 1 (a watermark is false) | `TestRandomChainsOfMovesLoseNothingAndEndWithLeaders` | 9 (an assertion) |
| `joint-needs-old-only` | In joint consensus a leader needs the support of the new voters too | not in 100 | `TestALeaderInJointConsensusNeedsTheSupportOfBothMajorities` | not in 300 |
| `joint-needs-plain-majority` | In joint consensus a leader does without the rack of two moving voters | 7 (recovers) | `TestARangeInJointConsensusOutlivesTheRackOfBothMovingVoters` | 135 (recovers) |
| `no-withdrawal` | A voter withdraws its support before its term changes | 60 (a watermark is false) | `TestSupportIsWithdrawnRangeByRange` | 2 (a watermark is false) |
| `grants-outlive-gap` | After a lost frame, a peer's grants are discarded | 28 (an assertion) | `TestSupportIsWithdrawnRangeByRange` | not in 100 |
| `echo-before-regrant` | After a lost frame, echoes count only once the grants have come again | not in 100 | `TestAfterALostFrameNothingIsConfirmedUntilEveryGrantHasBeenSentAgain` | not in 400 |
| `old-disk-admitted` | Peers refuse a store whose disk has been set back | not in 100 | `TestADiskThatLostTheFreezeOfAMergeIsCaughtThoughEveryRecoveryPeerHasRestarted` | not in 150 |
| `removal-drops-split` | A removed replica first finds out whether a split in its log was committed | 53 (recovers) | `TestARemovedReplicaDoesNotTakeASplitThatIsInItsLogWithIt` | not in 100 |
| `tails-ignored` | A store that has started helps to elect no log shorter than a witness's | 70 (a watermark is false) | `TestAnOldDiskHeedsARecoveryPeerWithWhichItHadNoRangeYet` | 17 (an assertion) |
| `absent-witness-excused` | A store that has started waits for a witness that is down | 4 (a watermark is false) | `TestAnOldDiskWaitsForARecoveryPeerThatIsDown` | 4 (an answer is false) |
| `destroyed-witness-vouches` | A witness whose replica has been destroyed vouches for nothing | not in 100 | `TestARecoveryPeerWhoseReplicaHasBeenDestroyedDoesNotVouch` | not in 150 |
| `parts-always-proven` | A range that an old disk splits off again asks its own witnesses | not in 100 | `TestARangeThatAnOldDiskSplitsOffAgainAsksItsOwnRecoveryPeers` | not in 150 |
| `own-move-forgotten` | A store that has started asks the members of a move that is only in its log | not in 100 | `TestAnOldDiskLosesNoCommitThoughAStoreThatTheRangeHasLeftIsLost` | not tried |
| `witness-move-forgotten` | A store that has started asks the members of a move that is only in a witness's log | not in 100 | `TestARecoveryPeerNamesTheMembersOfAMoveThatItHasYetToApply` | not tried |
| `votes-in-forgotten-term` | A store that has started casts no vote in its witnesses' term | not in 100 | `TestAnOldDiskCastsNoVoteInATermInWhichItMayHaveVoted` | not in 150 |
| `unconfirmed-read` | A read waits until leadership is confirmed | not in 100; 279 (an assertion) in the second run | `TestARefusalIsNotGivenOnARoundOlderThanTheLeadership` | 16 (an assertion) |
| `no-latches` | A key has one command in flight | 1 (an assertion) | `TestFloodsOnALockDelayNeitherPushesNorItsOwnCommit` | 1 (an assertion) |
| `parked-misses-writes` | A request that waits for the disk hears of the versions that are applied meanwhile | 2, when it was added | `TestAParkedCommandIsAnsweredAsIfItHadJustCome` | |
| `split-from-fence` | A split's new range starts from its parent's resolved timestamp | 6 (an assertion) | `TestAReplicaThatAppliesASplitLateGivesTheRightHalfNoLaterTimestamp` | 5 (an assertion) |
| `snapshot-skips-split` | A follower applies a committed split before a snapshot that follows it | 29 (recovers) | `TestASnapshotDoesNotSkipASplitThatIsInTheLog` | not in 100 |
| `merge-by-quorum` | A merge commits only once every store has frozen the right range | 99 (the audit) | `TestAMergeCommitsOnlyOnceEveryStoreHasTheFreezeOnDisk` | 84 (an assertion) |
| `snapshot-without-horizon` | A snapshot brings its sender's horizon | not in 100 | `TestASnapshotBringsItsSendersHorizon` | not in 100 |
| `merge-drops-locks` | A merged range takes both halves' locks | 1 (a watermark is false) | `TestAMergedRangeKeepsTheRightLeadersWordOnAPrimary` | 1 (an assertion) |
| `commit-below-push` | A primary's `min_commit_ts` turns an earlier commit back | not in 100 | `TestScripts` | not in 100 |
| `commit-below-floor` | So does its floor | not in 100; 103 (recovers) in the second run | `TestACommitExactlyAtThePushedTimestampIsStillToCome` | 7 (an assertion) |
| `finish-by-start` | The feed finishes only the locks that name the primary that it asked | 34 (an assertion) | `TestALockThatNamesASecondaryGoesAlone` | 62 (an assertion) |
| `forgotten-is-aborted` | A commit whose record may have been collected has an unknown outcome | 26 (an assertion) | `TestScripts` | 28 (an assertion) |
| `lock-below-horizon` | No new lock starts at or below the horizon | 23 (an assertion) | `TestScripts` | not in 100 |
| `relock-after-commit` | A prewrite that finds its own commit changes nothing | 27 (an assertion) | `TestScripts` | 26 (an assertion) |
| `misnamed-locks-stay` | Locks that name a secondary as their primary are rolled back | 1 (recovers) | `TestAnEndedTransactionThatKeepsTakingLocksDoesNotHoldTheFeed` | 1 (recovers) |
| `absent-unconfirmed` | An absent primary is known to commit only above a confirmed fence | 4 (an answer is false) | `TestADeposedLeaderSaysNothingOfAPrimaryThatItsSuccessorCouldContradict` | 12 (an answer is false) |
| `floor-unconfirmed` | A primary is raised only to a confirmed fence | 51 (an answer is false) | `TestADeposedLeaderSaysNothingOfAPrimaryThatItsSuccessorCouldContradict` | 28 (an answer is false) |
| `inherited-floor-told` | An inherited floor is vouched for only up to a confirmed fence | 27 (an answer is false) | `TestALeaderThatBeginsToServeOnceDeposedSaysNothingThatItsSuccessorCouldContradict` | 39 (an answer is false) |
| `floors-forgotten` | A new leader makes good its predecessors' floors | 1 (a watermark is false) | `TestANewLeaderKeepsItsPredecessorsWordOnAPrimary` | 1 (a watermark is false) |
| `merge-forgets-floors` | So does a range that absorbs another | not in 100 | `TestAMergedRangeKeepsTheRightLeadersWordOnAPrimary` | not in 100 |
| `vote-without-stamp` | Votes bring a new leader the last confirmed fence | 36 (a watermark is false) | `TestOnlyAStoreThatKeepsLosingTimeWhileItsPeersDoNotHandsOver` | 2 (an answer is false) |
| `restart-forgets-stamp` | A restarted voter knows a fence above any that it echoed | 36 (an answer is false) | `TestANewLeaderKeepsItsPredecessorsWordOnAPrimary` | not in 100 |
| `read-below-horizon` | Reads below the horizon are refused | 14 (snapshot-isolation) | `TestScripts` | 2 (snapshot-isolation) |
| `collects-too-far` | Nothing above the horizon is collected | 31 (complete) | `TestADeleteAtTheHorizonSurvivesACrashAtAnyPointOfCollecting` | not in 100 |
| `scan-ignores-horizon` | Each scan checks the horizon against its own snapshot | 50 (complete) | `TestEachStepOfAScanChecksTheHorizon` | 7 (complete) |
| `slice-unresolved` | A slice of a catch-up ends at a resolved timestamp | 37 (complete) | `TestTheShellsKeepThePromisesThroughChurn` | 2 (an assertion) |
| `scan-drops-live` | Commits during a scan are held, and sent after it | 16 (complete) | `TestTheShellsKeepThePromisesThroughChurn` | 16 (complete) |
| `watermark-first` | A watermark goes behind every change that it covers | 1 (an assertion) | `TestTheShellsKeepThePromisesThroughChurn` | 4 (an assertion) |
| `follows-before-live` | A span comes under a watermark only once it has caught up | 1 (an assertion) | `TestALaggardIsNotPromisedTooMuchWhenItSplitsMergesOrIsSubscribedTo` | 1 (an assertion) |
| `old-generation` | Frames of an old generation are ignored | 2 (an assertion) | `TestTheShellsKeepThePromisesThroughChurn` | 132 (an assertion) |
| `follows-lost-span` | A span that its store has lost keeps its old timestamp | 1 (complete) | `TestTheShellsKeepThePromisesThroughChurn` | 1 (complete) |
| `gap-unnoticed` | A missing frame ends the stream | not in 100 | `TestADroppedFrameIsNoticedEvenIfOnlyWatermarksFollow` | not in 2000 |
| `lower-claim-wins` | A span follows the highest version and term | 10 (recovers) | `TestTheShellsKeepThePromisesThroughChurn` | 16 (recovers) |
| `laggards-ignored` | A watermark leaves out the spans that it lists | not in 100 | `TestMatchesANaiveMapUnderRandomSplitsMergesAndReusedIDs` | not in 100 |
| `duplicates-sealed` | Waiting changes are a set, since a catch-up repeats some | 2 (duplicates-identical) | `TestMergeAndTrimMatchASortedList` | 1 (duplicates-identical) |
| `checkpoint-mid-transaction` | A checkpoint follows every change at or below it | 1 (checkpoint-complete) | `TestFramerCutsBetweenTransactionsWhereItCan` | 1 (checkpoint-complete) |
| `loss-papered-over` | The log never seals over changes that were lost from the spill | not simulated | `TestTransactionLargerThanMemoryAndDisk` | not simulated |
| `previous-of-another-change` | A previous value that the log lacks is not taken from the next change | not simulated | `TestAValueIsRightOrMissingThroughGapsFailuresAndRestarts` | not simulated |
| `force-past-resolved` | Even force cannot take the horizon past the resolved timestamp | 6 (snapshot-isolation) | `TestBoundsAreInclusive` | 35 (snapshot-isolation) |
| `hold-ignored` | The horizon stays at or below each consumer's hold | not in 100 | `TestTheHorizonIsTheLeastOfRetentionHoldsAndResolved` | not in 2000 |
| `hold-of-all-keys` | A hold keeps only its own keys' history | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `hold-below-some-keys` | A hold is placed only where all of its keys have their history | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `gc-passes-spared` | Without force, an operator's horizon passes no hold, even below the other keys' horizon | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `force-spares` | Force raises the horizon of spared keys too | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `ack-forgets-keys` | An acknowledgement leaves a hold its keys | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `held-keys-shrink` | A sink's keys only grow | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `spared-horizon-falls` | No key's horizon falls | not simulated | `TestTheHorizonIsTheLeastOfRetentionHoldsAndResolved` | not simulated |
| `load-narrows-hold` | The load of one table does not say that a sink has no other | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `other-name-lacks-table` | A table that is added is held under a sink's other names too | not simulated | `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` | not simulated |
| `inherited-above-own-keys` | After a lossy promotion a hold lies below the horizon of each of its keys | not simulated | `TestAPromotionPassesOnEachHoldWithItsKeys` | not simulated |
| `snapshot-without-history` | A snapshot says how far its sender may have collected each key | not simulated | `TestNoStoreCollectsSparedKeysOrClaimsHistoryThatItLacks` | not simulated |
| `sweeps-spared-keys` | A range is swept only as far as the lowest horizon of its keys | not simulated | `TestNoStoreCollectsSparedKeysOrClaimsHistoryThatItLacks` | not simulated |
| `spared-forgotten-in-restart` | A store's record has the spared keys, and the horizon that goes with them | not simulated | `TestNoStoreCollectsSparedKeysOrClaimsHistoryThatItLacks` | not simulated |
| `history-falls` | A notice that comes late lowers no key's horizon | not simulated | `TestNoStoreCollectsSparedKeysOrClaimsHistoryThatItLacks` | not simulated |
| `read-by-lowest-horizon` | A read of history is refused if any of its keys is below its horizon | not simulated | `TestAReadIsRefusedIfAnyOfItsKeysHasLostItsHistory` | not simulated |
| `previous-by-lowest-horizon` | A previous value is read only above its own key's horizon | not simulated | `TestAReadIsRefusedIfAnyOfItsKeysHasLostItsHistory` | not simulated |
| `forgets-by-highest-horizon` | Losses and timelines are forgotten only below the lowest horizon of any key | not simulated | `TestALossIsRememberedWhileAConsumerOfAnyKeyIsBelowIt` | not simulated |
| `oracle-unconfirmed` | The oracle confirms its epoch after a request has arrived | not simulated | `TestAnOracleThatReachesNoPeerAnswersNothingThoughItsMarkHasRoom` | not simulated |
| `oracle-forgets-mark` | A new oracle starts above its predecessor's mark | not simulated | `TestTimestampsSurviveWrongClocks` | not simulated |
| `pebble-hears-failure` | A failed write stops the store before Pebble can panic over it | not in 100 | `TestAFailureOfAnyWriteIsFatalAndLosesNothingSynced` | not in 20 |
| `panic-waits` | A panic on the store's loop ends the process, and waits for nobody | not simulated | `TestAPanicOnTheLoopEndsTheProcess` | not simulated |
| `pause-is-stuck` | Time spent paused does not count against a node's work | not simulated | `TestOnlyOneLongPieceOfWorkInTimeSpentAwakeMakesANodeStuck` | not simulated |
| `stuck-keeps-callers` | A node that is stuck hangs up | not simulated | `TestAStuckNodeHangsUpAndRefusesAllButItsDiagnosticsUntilTheWorkEnds` | not simulated |
| `stuck-reports` | Control hears nothing from a node that is stuck | not in 100 | `TestControlCountsAStoreAsDownWhileItsLoopIsStuck` | not in 2000 |
| `oracle-keeps-lead` | An oracle that cannot write its mark passes on etcd's lead | not simulated | `TestAnOracleThatCannotWriteItsMarkPassesOnTheLead` | not simulated |
| `starts-without-timestamp` | A store begins with a timestamp taken after its last process ended | not simulated | `TestAStoreTakesATimestampBeforeItServesAndShowsItOnItsFirstFrame` | not simulated |
| `oracle-forgets-epoch` | A control node that has restarted confirms no epoch below the recorded one | not simulated | `TestARestartedNodeDoesNotConfirmAnEpochThatHasASuccessorOnRecord` | not simulated |
| `commit-overtakes-sync` | A commit does not overtake a pending sync, in the log or in Pebble | not in 100 | `TestACommitDoesNotOvertakeASyncThatHasYetToBeWritten` | not in 20 |
| `commit-overtakes-sync-in-log` | Nor in the log alone, which only the next start would show | not in 100 | `TestACommitDoesNotOvertakeASyncThatHasYetToBeWritten` | not in 20 |
| `flush-overtakes-log` | A flush waits until the log has the groups in its memtables | not in 100 | `TestAPowerCutKeepsAPrefixOfTheGroupsWithAllThatWereSynced` | not in 20 |
| `journal-dropped` | A file of the log is kept while it has records of the journal | not in 100 | `TestAPowerCutAtAnyCallKeepsAPrefixOfTheGroupsAndOfTheJournal` | not in 20 |
| `log-behind-tables` | Tables that are newer than the log are damage | not in 100 | `TestTablesAndALogThatDoNotMeetAreReportedAsDamaged` | not in 20 |
| `log-grows` | A long log forces a flush | not in 100 | `TestTheLogStaysSmallThoughTheMemtableNeverFills` | not in 20 |
| `unflushed-dropped` | A file of the log is kept until its groups are flushed | not in 100 | `TestAPowerCutKeepsAPrefixOfTheGroupsWithAllThatWereSynced` | not in 20 |
| `ingestion-overtakes-log` | An ingestion waits until the log has its group | not in 100 | `TestAKillBeforeTheManifestIsSyncedAndThenAPowerCutLoseNothing` | not in 20 |
| `stage-names-unsynced` | Staged tables are durable before the log names them | not in 100 | `TestAFailureOfAnyWriteIsFatalAndLosesNothingSynced` | not in 20 |
| `ingestion-queued` | An ingestion is durable when Pebble removes the staged tables | not in 100 | `TestAFailureOfAnyWriteIsFatalAndLosesNothingSynced` | not in 20 |
| `backlog-unread` | The writer reads its own writes before Pebble has them | not in 100 | `TestPebbleReadsAsItsTwinInMemoryDoes` | not in 20 |
| `backlog-out-of-order` | Pebble is given the groups in the order of the log | not in 100 | `TestTheBacklogShrinksWhileAReadLooksThroughIt` | not in 20 |
| `read-holds-backlog` | Pebble is given groups while a read looks through them | not in 100 | `TestTheBacklogShrinksWhileAReadLooksThroughIt` | not in 20 |
| `view-overtakes` | A view has the groups that Pebble was yet to be given | not in 100 | `TestPebbleReadsAsItsTwinInMemoryDoes` | not in 20 |
| `gap-ignored` | A gap in the log is damage, and not its end | not in 100 | `TestDamageIsReportedUnlessItIsInTheLastFrame` | not in 20 |
| `sync-retried` | No sync succeeds after one has failed | not in 100 | `TestNoSyncSucceedsAfterOneHasFailed` | not in 20 |
| `name-unsynced` | A file's name is durable before it takes records | not in 100 | `TestAPowerCutAtAnyCallKeepsAllThatWasSyncedAndTheLogGoesOn` | not in 20 |
| `start-unsynced` | What a start reads is made durable | not in 100 | `TestAFrameWhoseSyncFailedIsDurableOnceAStartHasReadIt` | not in 20 |
| `salt-reused` | A value in a reused file cannot pass for a frame | not in 100 | `TestAPowerCutAtAnyCallKeepsAllThatWasSyncedAndTheLogGoesOn` | not in 20 |
| `seal-overtakes-reader` | A reader that a seal has overtaken goes back to the log | not simulated | `TestASealBetweenTheLogAndThePendingSetSkipsNothing` | not simulated |
| `restart-drops-silently` | The changes that a restart of the subscription drops count as lost | not in 100 | `TestARestartOfTheSubscriptionSkipsNoChangeThatWasResolvedButNotSealed` | not in 2000 |
| `retired-deleted-early` | Retired data stays until every range has all of its replicas | not simulated | `TestRetiredDataIsKeptUntilEveryRangeHasAllOfItsReplicas` | not simulated |
| `last-replica-destroyed` | A replica that missed its removal stays while its range has no quorum | not simulated | `TestAReplicaThatMissedItsRemovalStaysWhileItsRangeHasNoQuorum` | not simulated |
| `evidence-unchecked` | A position from just before a restart is checked against the stores | not in 100 | `TestAWholeClusterIsSetBack` | not tried |
| `settles-unheard` | Nothing is settled until every range has been heard from since | not in 100 | `TestNothingSettlesUntilEveryRangeHasBeenHeardFromSince` | not tried |
| `start-unvouched` | A new feed's history covers the changes just below its start | not in 100 | `TestAPositionJustAfterARunningCopyIsRefused` | not tried |
| `log-outlives-restore` | Of an ended timeline, capture keeps only what was settled | not in 100 | `TestCaptureNodesThatOutliveARestoreServeNothingOfWhatWasLost` | not tried |
| `restart-keeps-timeline` | Control begins a timeline when no node has lived through | not simulated | `TestCaptureNodesThatOutliveARestoreServeNothingOfWhatWasLost` | not simulated |
| `horizon-cuts-evidence` | The horizon does not stop within the end of a past timeline | not simulated | `TestAPositionIsCheckedThoughTheHorizonIsForcedUpToIt` | not tried |
| `cache-stops-control` | A capture node that has outlived a restore does not stop control | not in 100 | `TestCaptureNodesThatOutliveARestoreServeNothingOfWhatWasLost` | not tried |
| `feed-outlives-restore` | An open feed has its position checked in a new timeline | not simulated | `TestCaptureNodesThatOutliveARestoreServeNothingOfWhatWasLost` | not simulated |
| `mark-unchecked` | A position is refused if it claims a higher mark than its timeline ended at | not in 100 | `TestASnapshotTakenDuringAnOutageIsRefusedAfterARestore` | not tried |
| `stores-keep-timeline` | Control begins a timeline when no replica of a range has lived through | not simulated | `TestCaptureServesNothingOfStoresWhoseDisksWereAllRefused` | not simulated |
| `log-outlives-range` | In a new timeline, capture serves no keys whose ranges have not answered | not simulated | `TestCaptureServesNothingOfStoresWhoseDisksWereAllRefused` | not simulated |
| `copy-keeps-settled` | An accepted copy unsettles what rests on writes that control never counted | not simulated | `TestAnAcceptedCopyLeavesSettledOnlyWhatWasCounted` | not simulated |
| `dead-voter-counted` | Control notes that a range needs a dead voter, whose last writes nobody has counted | not simulated | `TestNoQuorumIsHeardWithoutAVoterThatItsLeaderNeeds` | not simulated |
| `copy-accepted-unanswered` | A copy is accepted only once each range's third store has answered it | not simulated | `TestACopyIsNotAcceptedBeforeTheThirdStoreHasAnsweredIt` | not simulated |
| `short-catch-ups-first` | A stream that cannot keep up serves the catch-up that holds the checkpoint | not in 100 | `TestAnOverloadedSubscribersCheckpointKeepsMoving` | not in 400 |
| `live-crowds-out` | Catch-ups get as much of a full stream as live changes do | not in 100 | `TestAnOverloadedSubscribersCheckpointKeepsMoving` | not in 400 |
| `live-too-far` | A finished catch-up claims no more than its range is resolved to | 1 (complete) | `TestHundredsOfRangesWithoutAQuorumCostAWatermarkNothingAndHoldNoOtherRange` | 1 (complete) |
| `live-without-progress` | A finished catch-up moves the subscriber on, even if it is dropped at once | 2 (recovers) | `TestTheCheckpointFollowsLaggardsThatMoveCloselyHoweverManyTheyAre` | 7 (recovers) |
| `recall-unbounded` | One turn serves a bounded amount from memory | not in 100 | `TestOneTurnRecallsABoundedAmountAndTheOldestFirst` | not in 400 |
| `feed-waits-in-inbox` | A catch-up's steps do not wait behind a busy store's other input | not in 100 | `TestACatchUpAndItsFramesDoNotWaitInABusyStoresInbox` | not in 400 |
| `heartbeat-needs-loop` | A stream's heartbeats go on while the loop is busy | not in 100 | `TestAStalledLoopDoesNotBreakItsStreamsButAStoppedOneDoes` | not in 400 |
| `events-erase-watermarks` | Some watermarks survive in a long queue of events | not in 100 | `TestWatermarksGetThroughALongQueueOfEvents` | not in 400 |
| `recent-forgotten` | A catch-up that reaches back past what is in memory gets a scan | 1 (complete) | `TestAnAnswerIsExactOrAbsentThroughSplitsMergesLoadsAndForgetting` | 2 (complete) |
| `recent-latest-is-highest` | A late commit with a low timestamp does not hide the changes before it | not in 100; 216 (complete) in the second run | `TestAnAnswerIsExactOrAbsentThroughSplitsMergesLoadsAndForgetting` | 9 (complete) |
| `recent-newest-first` | Changes from memory are sent oldest first | not in 100 | `TestAnAnswerIsExactOrAbsentThroughSplitsMergesLoadsAndForgetting` | not in 400 |
| `recent-leaders-only` | Followers remember changes too | 1 (complete) | `TestAFollowerThatTakesOverNeedsNoScanUnlessItHasLoadedTheChanges` | 1 (complete) |
| `recent-after-load` | A replica does not claim to remember what it loaded from a disk or a snapshot | 5 (complete) | `TestAFollowerThatTakesOverNeedsNoScanUnlessItHasLoadedTheChanges` | 5 (complete) |
| `recent-after-split` | A split's new ranges inherit their parent's recent changes | 15 (complete) | `TestAFollowerThatTakesOverNeedsNoScanUnlessItHasLoadedTheChanges` | 1 (complete) |
| `recent-after-merge` | A merged range has the recent changes of both halves | 15 (complete) | `TestAFollowerThatTakesOverNeedsNoScanUnlessItHasLoadedTheChanges` | 3 (complete) |
| `batches-run-ahead` | A large batch of timestamps waits until the clock has room for it | not simulated | `TestTheLargestBatchesNeitherRunTheClockAheadNorKeepOthersWaiting` | not simulated |
| `batches-in-one-queue` | Large batches of timestamps are served smallest first | not simulated | `TestTheLargestBatchesNeitherRunTheClockAheadNorKeepOthersWaiting` | not simulated |
| `worst-log-votes` | The control node with the worst log stays out of an election that follows a restart | not simulated | `TestWhatANodeDoesAtStart` | not simulated |
| `records-unpaced` | A node rewrites one of control's records at a bounded rate | not simulated | `TestRewritingALargeRecordIsPacedAndLeavesNoHistory` | not simulated |
| `replies-uncharged` | A client is charged for a reply until it has been written | not simulated | `TestAClientThatLeavesItsRepliesUnreadIsDroppedAndOthersAreNot` | not simulated |
| `in-flight-ignored` | A lock that is proposed and not yet applied holds its range | not in 100 | `TestAProposalInFlightHoldsItsRange` | not in 100 |
| `in-flight-unwatched` | A range stays watched while it has a lock in flight | 1 (an assertion) | `TestAProposalInFlightHoldsItsRange` | 5 (an assertion) |
| `commit-in-flight-ignored` | A commit that is in flight holds its range, whatever pushes then find | 2 (a watermark is false) | `TestASecondaryCommittedOutOfTurnHoldsItsRangeWhileInFlight` | not in 100 |
| `absent-ignores-in-flight` | An absent primary may be in flight, with a lower `min_commit_ts` | not in 100 | `TestACommitTimestampTakenWhileALockIsInFlightIsStillToCome` | not in 100 |
| `since-exclusive` | A push sees a commit exactly at its `Since` | 7 (a watermark is false) | `TestAPushWithSinceSparesTheReadButMissesNoCommit` | not in 100 |
| `collected-is-rolled-back` | A primary whose commit may have been collected gives no bound | not in 100; 873 (an answer is false) in the second run | `TestADeposedLeaderDoesNotPassALockThatReadsAsRolledBack` | 49 (an assertion) |
| `secondary-unchecked` | A secondary does not commit below its bound or its range's resolved timestamp | 5 (replay-equals-store) | `TestScripts` | 3 (a watermark is false) |
| `secondary-against-fate` | A secondary commits only where its primary is known to have | not in 100 | `TestASecondaryCommitsOnlyWhereItsPrimaryIsKnownToHave` | not in 100 |
| `inherited-secondary-trusted` | For a lock that it has inherited, a leader waits for the primary's word | 8 (a watermark is false) | `TestScripts` | 5 (a watermark is false) |
| `resolve-repeats` | A request that names a transaction many times walks its locks once | not in 100 | `TestResolvingLooksAtEachLockOnceHoweverOftenItsTransactionIsNamed` | not in 100 |
| `strays-committed` | A lock taken after its primary's commit timestamp is rolled back | 10 (an assertion) | `TestScripts` | 59 (an assertion) |
| `push-overtakes-commit` | A primary is not raised past its commit in flight | 2 (an answer is false) | `TestACommitThatIsNotYetReplicatedIsNeitherPushedNorPassed` | 2 (an answer is false) |
| `decided-takes-locks` | A transaction that is known to have ended takes no more locks | not in 100 | `TestAnEndedTransactionThatKeepsTakingLocksDoesNotHoldTheFeed` | not in 100 |
| `rolled-back-holds-again` | A late lock does not make a rolled-back transaction hold its range | not in 100 | `TestALockThatWasInFlightDoesNotMakeARolledBackTransactionHoldTheFeedAgain` | not in 100 |
| `many-holders` | A transaction has one holder in a range, however its locks are interleaved | not in 100 | `TestALockThatWasInFlightDoesNotMakeARolledBackTransactionHoldTheFeedAgain` | not in 100 |
| `since-from-holder` | A push's `Since` is only what the primary has said | not in 100 | `TestSinceIsWhatThePrimaryLastSaidAndIsSometimesLeftOutToFindARollback` | not in 100 |
| `rollback-unnoticed` | Some pushes leave out `Since`, and so find a rollback | not in 100 | `TestSinceIsWhatThePrimaryLastSaidAndIsSometimesLeftOutToFindARollback` | not in 100 |
| `frozen-answers-pushes` | A frozen range answers no push | not in 100 | `TestAFrozenRangeSaysNothingOfAPrimary` | not in 100 |
| `round-outlives-leader` | A refusal needs a round of probes that began in this leadership | not in 100 | `TestARefusalIsNotGivenOnARoundOlderThanTheLeadership` | not in 100 |
| `future-accepted` | A timestamp far ahead of the oracle is refused | 1 (a commit is false) | `TestATimestampFromTheFutureIsRefusedButNotOneAfterALeapOfTheOracle` | 3 (a commit is false) |
| `future-judged-early` | A timestamp is judged only by a fence that was asked for after it came | not in 100 | `TestATimestampFromTheFutureIsRefusedButNotOneAfterALeapOfTheOracle` | not in 100 |
| `turn-unbounded` | A turn ends when its budget is spent | not in 100 | `TestInterleavedLargeTransactionsHaveOneHolderEachAndEveryTurnIsBounded` | not in 100 |
| `fences-in-inbox` | Fences reach the loop as soon as the requests that they judge | not simulated | `TestFencesDoNotWaitInTheInboxWhileRequestsPassThem` | not simulated |
| `vouch-before-regrant` | After a lost frame, a peer vouches for no fence until its grants have come again | not in 50 | `TestAFrameVouchesForItsSendersFenceUnlessItsGrantsAreInDoubt` | not run |
| `vouch-in-mid-turn` | A frame that leaves before its turn's withdrawals vouches for no fence | not in 50 | `TestAFrameVouchesForItsSendersFenceUnlessItsGrantsAreInDoubt` | not run |
| `one-voucher-is-a-quorum` | A fence is confirmed only once a majority has vouched for it | not in 50 | `TestAQuorumIsConfirmedAsFarAsEachMajorityHasEchoed` | not run |
| `debtor-excused` | Only a peer that has answered the latest fence is excused for its silence | not in 50 | `TestARestDoesNotPutOffAFailover` | not run |
| `rest-is-silence` | A rest does not count as silence | not in 50 | `TestAStoreAtRestSendsEachPeerOneFrameForEachBeat` | not run |
| `vouch-is-answer` | A peer must also echo the round of the fence before | not in 50 | `TestAStoreThatHearsItsPeersLateIsFoundSlowThoughItsBeatsAreOnTime` | not run |
| `locks-rest` | A store that holds locks asks for fences | not in 50 | `TestAnOrphanedLockIsPassedThoughNoClientTakesAnotherTimestamp` | not run |
| `latecomer-rests` | A store that has missed a needed beat gets another | not in 50 | `TestAStoreThatAsksTooLateForANeededBeatSoonGetsALaterOne` | not run |
| `laggard-unannounced` | A laggard is announced before the watermark that leaves it out | 1 (an assertion) | `TestHundredsOfRangesWithoutAQuorumCostAWatermarkNothingAndHoldNoOtherRange` | 1 (an assertion) |
| `split-forgets-lag` | The parts of a laggard that splits are laggards, and are told when they have caught up | 2 (recovers) | `TestALaggardIsNotPromisedTooMuchWhenItSplitsMergesOrIsSubscribedTo` | 3 (recovers) |
| `laggard-goes-live` | A catch-up of a laggard does not end under the watermark | 1 (an assertion) | `TestHundredsOfRangesWithoutAQuorumCostAWatermarkNothingAndHoldNoOtherRange` | 1 (an assertion) |
| `parts-follow-watermark` | Watermarks cover neither the parts of a laggard nor what it merges into | 2 (an assertion) | `TestALaggardIsNotPromisedTooMuchWhenItSplitsMergesOrIsSubscribedTo` | 1 (an assertion) |
| `laggard-not-held` | A laggard's keys stop following their store's watermarks | 2 (an assertion) | `TestHundredsOfRangesWithoutAQuorumCostAWatermarkNothingAndHoldNoOtherRange` | 1 (an assertion) |
| `bounded-not-lowered` | A watermark is lowered to cover the laggards that it does not name | 83 (an answer is false) | `TestABoundedWatermarkNamesTheWorstAndPromisesNoMoreOfAnyRange` | not in 100 |
| `constant-push-age` | The age at which locks are pushed follows how long they usually live | not in 100 | `TestAClusterThatIsTenTimesSlowerDoesNoMoreWorkForEachCommit` | not in 100 |
| `laggard-for-ever` | The watermark waits for a laggard that is no longer far behind | not in 100 | `TestAClusterThatIsTenTimesSlowerDoesNoMoreWorkForEachCommit` | not in 100 |
| `prewrite-answered-early` | A prewrite is answered only once the fence has reached its `min_commit_ts` | 64 (an assertion) | `TestAPrewriteIsAnsweredOnlyOnceTheOracleHasReachedItsMinCommitTS` | 7 (an assertion) |
| `copy-answered-early` | A copy of a prewrite waits for the `min_commit_ts` of the locks that it finds | not in 100 | `TestACopyOfAPrewriteWaitsAsLongAtTheNextLeaderAndTheFirstIsStillAnswered` | not in 100 |
| `losers-set-push-age` | Only commits show how long locks usually live | not in 100 | `TestTheLosersOfAHotKeyDoNotPutOffPushes` | not in 100 |
| `oracle-never-sheds` | The oracle sheds the timestamps that its limiter refuses | not simulated | `TestStoresThatReportALongDelayMakeTheOracleShed` | not simulated |
| `good-timestamps-shed` | A batch of good timestamps steps over the zone that is shed | not simulated | `TestOnlyWhatTheLimiterRefusesIsShed` | not simulated |
| `limiter-never-limits` | Stores that report a long delay make the limiter refuse | not in 100 | `TestAnOverloadEndsWithItsCause` | not run |
| `hot-store-sheds` | One hot store does not make the cluster shed | not in 100 | `TestAnOverloadEndsWithItsCause` | not run |
| `shed-prewrite-accepted` | A shed transaction takes no lock | 4 (a lock is false) | `TestAShedPrewriteIsToldLateToBeginAgainAndItsRollbackIsAnsweredAtOnce` | 4 (a lock is false) |
| `shed-rollback-written` | Its rollback does not reach the store's loop | not in 100 | `TestAShedPrewriteIsToldLateToBeginAgainAndItsRollbackIsAnsweredAtOnce` | not run |
| `shed-is-busy` | Its client is told to begin again, since no later try of that prewrite could succeed | not in 100 | `TestAShedPrewriteIsToldLateToBeginAgainAndItsRollbackIsAnsweredAtOnce` | not simulated |
| `delay-ignores-queue` | A store's delay includes the wait for admission | not in 100 | `TestAnOverloadEndsWithItsCause` | not run |
| `delay-ignores-echoes` | And what its peers' echoes take beyond their best | not in 100 | `TestAStoresDelayIsWhatMostPeersEchoesTakeBeyondTheirBest` | not run |
| `distance-is-delay` | A round trip that is always long is no delay | not in 100 | `TestAStoresDelayIsWhatMostPeersEchoesTakeBeyondTheirBest` | not run |
| `one-peer-is-delay` | Nor is one late peer | not in 100 | `TestAStoresDelayIsWhatMostPeersEchoesTakeBeyondTheirBest` | not run |

## Discards

These were planted when they were added. The simulation has no sinks, so the first five met [a model of their own](the-cluster-keeps-the-discards.md#what-the-model-found).

| Bug | The rule that it undoes | The test that caught it |
|---|---|---|
| `earlier-owner-orders` | Only a destination's latest owner can order a discard | `TestNoHistoryOfRestoresChangesAClosedBill`, seed 1131 |
| `close-ignores-log` | No period closes on a discard that a backup log lacks | `TestNoHistoryOfRestoresChangesAClosedBill`, seed 1670 |
| `any-copy-vouches` | A new cluster vouches for the orders only if they are from the end of a log | `TestNoHistoryOfRestoresChangesAClosedBill`, seed 1138 |
| `doubt-not-inherited` | A new cluster vouches only for the orders that its parent could | `TestNoHistoryOfRestoresChangesAClosedBill`, seed 18640 |
| `forgetting-leaves-no-trace` | Control records up to when it has forgotten orders | `TestNoHistoryOfRestoresChangesAClosedBill`, seed 1798 |
| `discard-unordered` | The cluster has a discard before the destination commits it | `TestADiscardIsInTheClusterBeforeItIsCommitted` |
| `earlier-discards-stay-behind` | A sink hands over the discards that only its destination has | `TestTheClusterTakesEarlierDiscardsOverFromTheDatabase` |
| `counted-version-passes` | A destination that has counted a discarded version is refused | `TestADatabaseThatHasCountedWhatItsCopyDiscardedIsRefused` |

## Parting

These were planted when they were added, against 200 seeds of `TestWithPartings`, which aims at these rules. `make mutants` runs the usual seeds in their place.

| Bug | The rule that it undoes | Seeds until the simulation caught it | First other test that caught it |
|---|---|---|---|
| `parting-uncounted` | Control records a store's count of synced writes with its parting | 1 | `TestAPartingRefusesOlderDisksAndOutlastsRestarts` |
| `parting-outlives-absence` | Control drops the partings from a peer when its absence ends | 163 | `TestAPartingEndsWithItsAbsenceAndALateCopyDoesNotReviveIt` |
| `parting-late-copy` | A parting counts only in the absence in which it was made | not in 200 | `TestAPartingEndsWithItsAbsenceAndALateCopyDoesNotReviveIt` |
| `parting-stop-kept` | A parting from every peer serves only the next start | 10 | `TestAPlannedStopExcusesOnlyTheNextStart` |
| `parting-in-mass-outage` | Nobody is called away while over a third of the stores are down | not in 200 | `TestNobodyIsCalledAwayWhileOverAThirdAreDown` |
| `parting-listens` | A store does not listen to a peer from which it has parted | 169 | `TestAStoreDoesNotListenWhileControlHoldsItsParting` |
| `parting-not-inherited` | Nor does its next process | not in 200 | `TestAStoreDoesNotListenWhileControlHoldsItsParting` |
| `parting-unsynced` | A parting is sent only once its count is on disk | not in 200 | `TestAPartingWaitsForItsSync` |
| `parting-no-receipt` | A peer's own frames show that its absence has ended | not in 200 | `TestAPeerCarriesTheNewsOfItsOwnReturn` |
| `parting-flaps` | A peer is taken back only over a link that works both ways | not in 200 | `TestAOneWayCutCausesNoRunOfWrites` |
| `parting-unmarked` | Only a replica that had caught up may do without a parted peer | 16 | `TestAReplicaThatHadNotCaughtUpIsNotExcused` |
| `parting-excuses-two` | A parted peer is excused only once every other voter has answered | 110 | `TestTwoPeersAreNeverBothExcused` |
| `parting-off-record` | A store parts only once its start is on record | not in 200 | `TestAStartThatHasTakenNoPartDoesNotPart` |
| `parting-split-waits` | A range that a restart splits off again inherits its parent's excuse | not in 200 | `TestARangeThatARestartSplitsOffAgainNeedsNoDeadPeer` |
| `parting-survives-cold-start` | A cold start of control voids all partings | not simulated | `TestAColdStartOfControlVoidsPartings` |

## Deltas

These undo [the rules of deltas](catching-up-by-versions.md#the-rules). They were planted when they were added, against 300 seeds of `TestWithAbsences`, and against the tests of `delta_test.go`. `make mutants` runs the usual seeds in their place.

| Bug | The rule that it undoes | Seeds until the simulation caught it | First other test that caught it |
|---|---|---|---|
| `delta-below-horizon` | A delta begins above all that its sender may have collected | 4 (a delta is false) | `TestARangeIsSentWholeIfAMissedDeleteHasBeenCollected` |
| `delta-after-a-gap` | A replica asks for a delta only after an entry that it has | 1 (a delta is false) | `TestWhenAReplicaAsksForADelta` |
| `delta-after-another-term` | That entry must be of the same term | 38 (recovers) | `TestWhenAReplicaAsksForADelta` |
| `delta-before-own-log` | A replica applies its log up to that entry before it takes the delta | 1 (a delta is false) | `TestAFollowerAppliesItsOwnLogBeforeADelta` |
| `delta-of-one-stretch` | A delta has the versions of all later stretches too | 1 (a delta is false) | `TestOnlyTheNewPartOfARangeThatHasSplitIsSentWhole` |
| `floor-of-last-entry` | A stretch's floor is the oldest time that any of its entries has written | 2 (a delta is false) | `TestADeltaHasTheRollbackOfAnOldTransactionAndLoadedVersions` |
| `delta-with-senders-debt` | A replica that keeps its versions keeps its own debt of collection | not in 300 | `TestAfterADeltaAStoreCollectsWhatItsLeaderAlreadyHas` |
| `delta-never-swept` | It also owes a sweep for the versions of the delta | not in 300 | `TestAStoreCollectsBeneathADeltaThatItsOwnHorizonHadPassed` |
| `delta-forgets-replay` | It still does not sweep versions that are ahead of its log | not in 300 | `TestADeltaKeepsSweepsWaitingForVersionsThatAnEarlierSnapshotBroughtEarly` |
| `stretches-outlive-merge` | No stretch begins before a merge | 20 (recovers) | `TestARangeThatHasMergedIsSentWhole` |
| `delta-keeps-locks` | A delta replaces all locks | 1 (a delta is false) | `TestAFollowerAppliesItsOwnLogBeforeADelta` |
| `delta-lacks-floor` | A delta has the versions at its very floor | 1 (a delta is false) | `TestAStoreCollectsBeneathADeltaThatItsOwnHorizonHadPassed` |
| `floor-without-markers` | Markers lower a stretch's floor too | 1 (a delta is false) | `TestADeltaHasTheRollbackOfAnOldTransactionAndLoadedVersions` |
| `delta-after-unload` | No delta crosses the removal of a version | not in 300 | `TestARangeIsSentWholeIfAVersionHasBeenRemoved` |

## Sequenced commits

These undo [the protocol's rules](sequenced-commits.md#the-rules), and were planted when they were added, against 300 seeds.
The simulation caught 23 of the 33. Each of the others has a test that stages it.
`StampsAscend` and `QuestionSealsWaitingStamp` have no planted bug.

| Bug | The rule that it undoes | Seeds until the simulation caught it | First other test that caught it |
|---|---|---|---|
| `inherited-part-votes` | A leader never votes for a lock that it has inherited (`OnlyProposerVotes`) | 1 (a vote is false) | `TestASealedPartLearnsOfAnotherPartsCommit` |
| `first-denial-rolls-back` | A sealed part rolls back only once every other anchor has denied a commit | 4 (an assertion) | none |
| `vote-without-floor` | A stamp is above every fence that a voter had heard of (`VoteCarriesFloor`) | 31 (an assertion) | `TestAVotesFloorCoversWhatWasResolvedWhileItsLocksWereInFlight` |
| `unvoted-part-stays` | A part that cannot vote is rolled back (`UnvotedPartExpires`) | not in 300 | `TestAPartThatCannotVoteIsRefusedOrRolledBack` |
| `read-passes-vote` | A read passes a part that has voted only up to the session's fence (`ReadAwaitsSession`) | 32 (snapshot-isolation) | `TestAVoteOutlastsASplitAndThePartedLocksFollowTheirAnchor` |
| `stamp-told-early` | A stamp is made known only once its commit is replicated (`PublishAfterRaft`) | 14 (complete) | `TestAnAnchorWhoseCommitIsInFlightGivesNoAnswer` |
| `broken-session-unsealed` | A broken session seals the parts that voted in it (`BrokenSessionSeals`) | 7 (complete) | `TestASealedPartLearnsOfAnotherPartsCommit` |
| `stamp-without-round` | The oracle stamps only after a round that began after the send (`StampNeedsRound`) | not in 300 | `TestAStampWaitsForARoundThatBeganAfterAPartArrived` |
| `late-votes-kept` | The oracle answers every vote (`LateVotesAreDropped`) | 4 (recovers) | `TestAllPartsGetOneAnswerAboveEveryWatermarkWhateverTheOrderOfEvents` |
| `fence-overtakes-stamp` | No fence overtakes a stamp in a session (`StampPrecedesFence`) | 2 (an assertion) | `TestAllPartsGetOneAnswerAboveEveryWatermarkWhateverTheOrderOfEvents` |
| `any-fence-resolves` | While votes are unanswered, only the session's fences lead to a watermark (`OnlySessionFences`) | 4 (an assertion) | `TestASealedPartLearnsOfAnotherPartsCommit` |
| `part-unwatched` | A range is watched from the moment that a part's locks are applied | not in 300 | `TestAVotesFloorCoversWhatWasResolvedWhileItsLocksWereInFlight` |
| `stamp-outlives-term` | A stamp does not outlive its leader's term (`NewTermSeals`) | 2 (an assertion) | none |
| `question-does-not-seal` | A locked anchor seals itself before it answers (`QuestionSeals`) | 8 (nothing-else) | `TestAnAnchorThatHasBeenAskedIgnoresItsStamp` |
| `exclusive-lock-meets-shared` | No exclusive lock is proposed while shared ones are in flight | 1 (an assertion) | `TestASharedKeyExcludesWritersThatHaveRead` |
| `sealed-part-holds-nothing` | A sealed part holds the watermark (`SealedPartHolds`) | 7 (an assertion) | `TestASealedPartLearnsOfAnotherPartsCommit` |
| `recovered-rollback-lets-go` | A recovered part holds the watermark until its rollback is applied (`RollbackHoldsToTheEnd`) | not in 300 | `TestADeposedLeaderHoldsItsWatermarkThoughItFindsNoCommit` |
| `busy-anchor-answers` | An anchor whose stamp is in flight says to ask again (`BusyAnchorDefers`) | 77 (an assertion) | `TestAnAnchorWhoseCommitIsInFlightGivesNoAnswer` |
| `absent-anchor-unbarred` | An absent anchor is barred before it answers (`AbsentAnchorIsBarred`) | 1 (an assertion) | `TestAnAbsentAnchorIsBarredBeforeItAnswers` |
| `any-digest-counts` | A commit counts only with the asker's digest (`DigestsMustMatch`) | 2 (a commit is false) | `TestACommitWithTheSameStartIsNotAPartsOwn` |
| `unsigned-commit-counts` | A two-phase commit never counts for a part, even below the horizon (`UnsignedIsForeign`) | not in 300 | `TestACommitWithTheSameStartIsNotAPartsOwn` |
| `two-phase-lock-lifted` | A two-phase lock holds the watermark during a session too (`TwoPhaseLockHolds`) | 1 (an assertion) | none |
| `merge-lowers-stamp` | A sharer that has recovered is ordered by its commit (`DecidedSharerHasItsStamp`) | 9 of `TestWithSharers` (recovers) | `TestAMergeDoesNotLowerTheStampOfADecidedPart` |
| `sharers-in-any-order` | The commits of a shared key enter the log in the order of their stamps (`SharersCommitInOrder`) | 116 (an order is false) | `TestAStampWaitsForASealedPartOnItsKey` |
| `leftover-lock-lifted` | A lock that outlives its anchor is pushed like any secondary (`LeftoverLockIsSealed`) | not in 300 | `TestALockThatAMergeBringsBackTooLateStillEnds` |
| `voidable-commit-followed` | No commit of a shared key follows one that a split may void (`VoidableCommitIsAwaited`) | not in 300 | `TestAStampWaitsForAnEarlierCommitThatASplitMayVoid` |
| `part-shares-any-lock` | Only blind parts share a key (`LocksExclude`) | 1 (an assertion) | `TestABlindPartThatGivesWayIsBarred` |
| `part-ignores-newer-version` | A part that has read cannot lock a key that was written since (`NewerVersionBars`) | 1 (a lock is false) | `TestARefusedPartVotesAgainstAndADroppedOneRollsBack` |
| `conflict-bars-blind-part` | A newer version does not bar a blind part, so its rollback record is always written (`BlindNeedsRollback`) | 278 (an assertion) | `TestAnAbsentAnchorIsBarredBeforeItAnswers` |
| `floor-below-version` | A vote's floor is at least the newest version of the part's keys (`FloorCoversVersion`) | not in 300 | `TestABlindPartsFloorCoversItsKeysNewestVersion` |
| `cancel-frees-foreign-lock` | A part's cancel leaves a two-phase lock with the same start alone | not in 300 | `TestNoPartEndsATwoPhaseLock` |
| `stamp-only-if-first` | A question finds a part's commit behind other transactions' (`FindBySignature`) | 2 (a vote is false) | `TestASealedPartLearnsOfAnotherPartsCommit` |
| `stamp-collected-early` | The record of a part's commit stays until the horizon passes the commit | not in 300 | `TestASealedPartLearnsOfAnotherPartsCommit` |

## The log of decisions

These undo the rules of [the log, the join and the guards](guards.md#the-model). They were planted when they were added, against the 150 seeds of `TestSeedsWithALog`, which caught 19 of the 24.
Of the log's copies on control's disks, only the rule that ends a segment is simulated. The model shows that each of their rules is needed.

At first the simulation caught hardly any of the log's own bugs, since a wrong answer needs several rare moments at once. So its audit now holds each stamp and verdict to its rule, and faults have questions overtake votes.
Those faults then replaced the oracle so often that the gaps hid the guards' bugs. Half of the seeds now leave the log whole.

| Bug | The rule that it undoes | Seeds until the simulation caught it | First other test that caught it |
|---|---|---|---|
| `lock-without-guard` | A two-phase lock is taken only under a guard (`LockNeedsGuard`) | 30 (a guard is false) | `TestAFirstLockWaitsForABriefGuardAndSteadyOnesForNone` |
| `guard-of-passed-range` | A new leader assumes that its range was resolved up to the highest fence (`NewLeaderAssumesFence`) | not in 150 | `TestANewLeaderTakesNoLockUnderAGuardThatItsPredecessorMayHavePassed` |
| `merge-keeps-guards` | A range's guards do not count once it has absorbed another (`MergeLosesGuards`) | 25 (a guard is false) | `TestASplitKeepsAGuardAndAMergeLosesEvenOneThatIsOnItsWay` |
| `outrun-guard-unsaid` | A watermark says when a range with two-phase locks is past its guards (`OutrunGuardBlinds`) | 5 (a guard is false) | `TestALockThatOutrunsItsGuardsHoldsNothingBackAndTheWatermarkSaysSo` |
| `renewal-before-push` | A later guard counts once the locks cannot commit at or below its stamp (`RenewalAwaitsPush`) | 78 (a guard is false) | `TestALockThatOutrunsItsGuardsHoldsNothingBackAndTheWatermarkSaysSo` |
| `gap-never-ends` | A gap serves as a guard only until a second past its end (`GuardsNeverStop`) | 1 (a guard is false) | `TestAFirstLockWaitsForABriefGuardAndSteadyOnesForNone` |
| `outrun-guard-unsent` | Each stream is told when a range has outrun its guards (`OutrunGuardBlinds`) | 1 (a guard is false) | none |
| `start-does-not-blind` | Capture is blind past the timestamp from which it starts (`StartBlinds`) | not in 150 | `TestEachMoveThatNoGuardCoversIsUnvouched` |
| `progress-does-not-blind` | Capture is blind past a slice of a catch-up (`ProgressBlinds`) | not in 150 | `TestEachMoveThatNoGuardCoversIsUnvouched` |
| `outrun-guard-unheard` | Capture is blind past a range that has outrun its guards (`OutrunGuardBlinds`) | 1 (a guard is false) | `TestEachMoveThatNoGuardCoversIsUnvouched` |
| `gap-does-not-blind` | Capture is blind past a gap in the log (`GapBlinds`) | 6 (a join is false) | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `join-ignores-guards` | A guard keeps the join to its keys' frontier | 1 (a join is false) | `TestRandomDifferencesAreAllNoticed` |
| `lead-unbounded` | The checkpoint leads the frontier by five seconds at most (`LeadIsBounded`) | 125 (a lead is false) | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `stamp-before-sync` | Nobody hears of a stamp before it is durable (`StampAwaitsSync`) | 1 (a stamp is not on disk) | `TestNobodyHearsOfALoggedStampOrALaterFenceBeforeItsBatchIsDurable` |
| `question-does-not-bar` | An oracle that has been asked about a transaction takes no stamp for it (`QuestionBars`) | 1 (a verdict is false) | `TestATransactionThatHasBeenAskedAboutIsNeverStamped` |
| `epoch-stamps-older-start` | An epoch stamps no logged transaction that began before it (`EpochStampsOwnStarts`) | 8 (a stamp is false) | `TestTheTermsAndTheVotesMustAgreeOnWhetherATransactionIsLogged` |
| `question-before-start` | An oracle answers only of a start that it has reached (`QuestionAwaitsStart`) | 11 (a verdict is false) | `TestATransactionThatHasBeenAskedAboutIsNeverStamped` |
| `unlogged-stamp-in-batch` | A vote that is not logged is dropped while batches are complete (`UnloggedVoteNeedsGap`) | 16 (a stamp is false) | `TestTheTermsAndTheVotesMustAgreeOnWhetherATransactionIsLogged` |
| `gap-named-before-logged` | An oracle names a gap only once its log's stop is durable (`GapAwaitsItsRecord`) | 22 of `TestSeedsWithInquests` (a bridge is false) | `TestAGapIsNamedOnlyOnceEverySuccessorWillFindIt` |
| `bridge-spans-stop` | A bridge spans no batch that is not complete (`GapIsNeverBridged`) | 58 of the same (a bridge is false) | `TestAGapIsNamedOnlyOnceEverySuccessorWillFindIt` |
| `bridge-omits-batches` | A bridge has every batch that capture has missed | 29 of the same (a bridge is false) | `TestABridgeSpansOnlyWhatWasComplete` |
| `uncertain-end` | A segment stays open until its end is certain (`UncertainEndWaits`) | 21 of the same (an answer is false) | `TestAStampOutlastsOneLostDiskHoweverLongItsOtherHolderIsAway` |
| `mixed-votes-stamped` | A transaction whose parts differ in being logged is dropped (`MixedVotesAreDropped`) | 100 (a stamp is false) | `TestTheTermsAndTheVotesMustAgreeOnWhetherATransactionIsLogged` |
| `sealed-part-skips-log` | A logged part that is sealed asks the log (`SealedPartAsksLog`) | 1 (a stamp is false) | `TestASealedLoggedPartWaitsForTheLogAndThenNeedsNoOtherAnchor` |
| `refusal-told-early` | The first anchor tells of its rollback only once it is replicated (`RefusalIsToldAfterRaft`) | not in 150 | `TestAnUnsureRefusalIsNotToldBeforeItIsReplicated` |
| `unsure-stamp-ignored` | An unsure stamp stands if every anchor is still locked (`UnsureStampIsHonoured`) | 14 (a stamp is false) | `TestPartsEndAlikeWhenTheLogIsUnsure` |
| `unsure-stamp-needs-none` | An unsure stamp falls if any anchor has rolled back (`UnsureStampNeedsAll`) | not in 150 | `TestPartsEndAlikeWhenTheLogIsUnsure` |
| `unsure-verdict-decides` | The log alone does not decide a transaction of an earlier timeline (`EarlierVerdictIsUnsure`) | 20 (complete) | `TestPartsEndAlikeWhenTheLogIsUnsure` |
| `anchor-without-verdict-refuses` | A logged anchor that has no verdict says to ask again (`AnchorWithoutVerdictDefers`) | 42 (a stamp is false) | `TestPartsEndAlikeWhenTheLogIsUnsure` |
| `first-anchor-is-willing` | With unsure verdicts, no part ends before the first anchor has (`FirstAnchorDecides`) | 134 (an assertion) | `TestPartsEndAlikeWhenTheLogIsUnsure` |

## The join

These were run against the tests of the join only, and not against the simulation.

| Bug | The rule that it undoes | First test that caught it |
|---|---|---|
| `join-trusts-incomplete` | A batch that is not complete makes the join blind | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `join-trusts-unvouched` | A frontier that a start or a slice of a catch-up has set makes the join blind | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `join-passes-missing-part` | The join stops below a stamp that lacks a part | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `join-delivers-beyond-checkpoint` | Joined changes are delivered only up to the checkpoint that comes with them | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `join-builds-on-shadow` | What was joined in shadow has not been delivered, so the frontier must pass it first | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `join-sheds-silently` | The join waits for the frontier to pass the changes that it gives up | `TestRandomJoinStaysCompleteWithinLittleMemory` |
| `join-forgets-arrival` | The join does not pass a store's change that it had no room to note | `TestRandomJoinStaysCompleteWithinLittleMemory` |
| `join-keeps-all-parts` | Parts without a decision fit the memory | `TestRandomJoinStaysCompleteWithinLittleMemory` |
| `join-misses-silently` | A store's change that the join has passed without it is a difference | `TestRandomDifferencesAreAllNoticed` |
| `join-invents-silently` | A joined change that no store sends is a difference | `TestRandomDifferencesAreAllNoticed` |
| `join-ends-guard-early` | A guard lasts until its span is resolved to its end | `TestRandomDifferencesAreAllNoticed` |
| `join-mixes-incarnations` | A part is found by its store, its incarnation and its serial | `TestRandomJoinIsCompleteAndAsFarAsTheReference` |
| `join-takes-lost-frame` | A part in a frame that was lost is missing | `TestRandomJoinStaysCompleteWithinLittleMemory` |
| `join-thins-the-undecided` | A frame that is thinned keeps the parts that have no decision | `TestRandomJoinStaysCompleteWithinLittleMemory` |
| `join-mixes-timelines` | The join reads only its own timeline's batches | `TestTheJoinDeliversTheStampedPartBeforeItsStoreDoes` |
| `join-resolves-before-arrivals` | The join hears of a span's changes before it hears how far that is resolved | `TestTheJoinHearsOfASpansChangesBeforeItHearsHowFarThatIsResolved` |

## A sink's workers

Each was planted against [the model of the hand-over](sharing-a-sinks-partitions.md) alone.

| Bug | The rule that it undoes | The test that caught it |
|---|---|---|
| `turn-begins-beside-another` | A turn at a partition begins only while no other instance of it reports | `TestWorkersHandPartitionsOver` |
| `fenced-turn-ends-worker` | A worker whose turn is fenced waits for the next | `TestWorkersHandPartitionsOver` |
| `worker-keeps-lost-partition` | A worker ends its turn at a partition that it no longer has | `TestWorkersHandPartitionsOver` |
| `worker-restarts-kept-partition` | A worker leaves alone the partitions that it keeps | `TestWorkersHandPartitionsOver` |
| `worker-never-yields` | A worker yields when its crew asks it to | `TestWorkersHandPartitionsOver` |
| `worker-ends-unannounced` | A worker that ends leaves its crew | `TestWorkersHandPartitionsOver` |
| `lone-command-does-not-wait` | A command that wants all partitions begins only once it has them | `TestWorkersHandPartitionsOver` |
| `worker-ignores-place` | A worker claims nothing while the sink's others write to another place | `TestWorkersHandPartitionsOver` |
| `crew-deals-all-slots` | A crew deals only as many slots as it has | `TestWorkersHandPartitionsOver` |
| `fenced-instance-claims-again` | An instance that has lost its partition does not take it back | `TestWorkersHandPartitionsOver` |
