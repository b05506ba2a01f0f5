# Finding the tests that fail rarely

**The problem.** CI failed three times in three, each time in another test that had passed before. Tests that each fail rarely add up when there are two thousand.

## Method

We compiled each package's tests once, and ran them for 100 minutes on ten shared cores, with their data in memory. Packages mostly took two to four times as long as in CI.

| Way | What it found |
|---|---|
| Single tests, the cheapest first, up to 300 times each with 2, 4 or 32 threads: 220,000 runs | Only the stalled feed |
| The race detector, on the packages that need no cluster, except the long tests of `replica` and `placement` | Nothing |
| Whole packages, with the test's process stopped for 20 to 250 ms several times a second | Only the stalled feed |
| Whole packages, several at once | Most failures below |
| The same, with three in ten of their processes stopped for 0.1 to 0.8 s every two seconds | Tests that assume a steady leader, and the wrong answer at the horizon |

We had expected most from the cheap tests, and they were sound. The failures were in tests of a second or more, which a run of the cheapest first reaches last.
Stopping processes costs no CPU, so start with that next time. Once it seems to have woken a store that a test had paused, which failed that test.

## Faults of the product

| Test | Cause | Fix |
|---|---|---|
| `TestCollectedGarbageLeavesTheDisk` | A follower that lagged made one log file of 41 MiB. A file keeps its size when it is reused, and the one with the last record outlasts a collection | A file of over three times the usual size is not reused |
| `TestKeysOverHTTP` | A request whose read the horizon had overtaken got 422, which says not to send it again | It gets 503 |

For the first we had suspected the engine's pause in rewriting values, and then the journal. A list of the files settled it.

## Faults of the tests

| Test | What it assumed | What it does now |
|---|---|---|
| `TestAStalledFeedSendsNothingOfWhatARestoreHasLost` | That its 32 MiB take many batches. Its cursor made batches of up to 20 MiB, where a real one makes about 1 MiB at most | One change in each batch |
| `TestAStoppedClusterOfEachReleaseOpensWhole` | That 400 commands take under three minutes | Bounds each command |
| `TestTheHarshScenariosPlayAndAreChecked` | That a deed gets going within a window of two seconds | Deeds take their first step however late |
| Three tests of a narrow link | That 20 s are enough | Count the bytes, and allow a copy for each new leader |
| `TestOurDistantWriterGoesOnAfterTheStoresHaveRestarted` | That a commit survives a sudden rise in distance | Prepares with the usual helper |
| `TestAdmin` | That no store is found slow or loses its leaders during a scatter | Exempts a slow store, and scatters again only after signs of a stall |
| `TestTheFeedGoesOnAcrossABrokenLinkBetweenUnevenRacks` | That the oracle never stalls for 400 ms | Waits for it to come back. The package's `status` waits out control's elections |
| `TestControlComesUpFromCopiesTakenOneAfterAnother` | That the stores write nothing between the two copies | Kills them first |
| `TestAStoresEarlierProcessHasNoSayInTheTimelineOfItsSuccessor` | That a join of two seconds never takes three | Joins as a store does |
| `TestANodeThatLagsDoesNotCopyDamageAndOutvoteTheSoundOne` | That a node stops within an election timeout | Proposes all through the stop. Our first fix started the node again, which then waited for the third |
| Four tests that damage a running etcd | That no commit moves the page meanwhile | Hold commits back |

The stalled feed had been put down to load, first to [a slow answer from control](bugs/one-slow-answer-let-a-stalled-feed-send-on.md) and then by us to a node that falls behind.
Printing each batch's size showed that it depended on the seed. It failed 7 runs of 90 before the fix, and none of 320 after. So replay a failure's seed before blaming the machine.

## Only a measured stall is an excuse

Several of those cures retried until one try passed, or believed the product's own warnings, so they could hide a fault that comes and goes. Other tests still had one try, or a fixed limit.
[`internal/lab/stall`](../internal/lab/stall/stall.go) now measures the machine. A process of its own sleeps for 10 ms at a time and syncs a file, and adds up each delay of over 10 ms.
A goroutine would be simpler, but a product that runs inside the test could delay that, and so excuse itself.

| Tests | What they do now |
|---|---|
| `ready` during hand-overs, the blamed link, the overlong request and the overwrite | The first try must pass, unless a stall was measured |
| The commits at 300 ms and over a narrow link, those past a silent store, and the harsh scenarios | They try again only after a second of stalls. An unclean history always fails |
| The crowds of refusals and of joins, the empty stretch, the replies of a closed connection and the silent store | They keep their limits, and the stalls do not count |
| The narrow links | They have 20 s again, without the stalls. A new leader earns a copy only after a stall |
| The conformance tests' `status` | It waits 5 s for an oracle, without the stalls |
| The uneven racks | The right oracle must stay for 2 s |
| `TestAdmin` | Only a measured stall excuses an uneven scatter or a slow store. It still scatters again on the same cluster |
| The copies of control, the slow control and the old gap | They also copy running stores, bound what a warm feed sends, and bound the keys stepped over |

On a machine that is always crowded there is always some stall, so the first row is strict only on a quiet one.

Two tests failed as an operator would have, so [the product changed](bugs/a-short-gap-in-control-refused-an-operator.md).

Control's tests free each port before they use it. We left that, since on Linux each process has a loopback address of its own, and the system does not hand out those ports.

A test that is marked as a known bug cannot fail by passing. It does fail if it ends with another symptom than its own.

## Failures at a load average of 400

These came in one run of CI that shared its cores with several other clusters.

- `restoreFromLog` gave a feed one step's time for the whole test. That time now begins when the restore ends.
- `no-writer-holds` broke in `TestPromisesHoldUnderOverlappingFaults` and in `TestPromisesHold/hostile_writers`, by up to 1.3 s. Each time control had just found one store much slower than its peers.
- `TestJavasFeedGivesEverythingOnceThroughKilledPausedAndCutOffNodes`, and in another run `TestARangeWithoutAQuorumStopsNoWritesToOtherRanges`, had a two-phase commit rolled back. We suppose that its writer stalled, and have not shown it.
- `TestRollingSnapshotGivesWholeTransactionsOverAConnectionThatKeepsBreaking` ran out of time with the seed 10528048438274408482. That seed then passed four times, and 240 others passed on two crowded cores.

Only the first test was changed.

## OpenSearch counted its garbage

On a quiet machine, `TestContract/opensearch/LoadOutlastsItsSnapshot` got 429 for three minutes. OpenSearch said that 97% of its heap was used, while its own accounts were all zero.
The tests run it with the serial collector, which clears old garbage only when the heap is full. Its breaker refuses everything from 95%, so the heap then fills only very slowly. We infer this from the usage, which crept up and never fell. The tests' server now goes by its own accounts.

## Two heavy tests beside other work

Both failed while two more runs of OpenSearch's tests shared the cores.

- `TestLargeRollbacksOfNothingDoNotHoldTheCheckpoint` saw a checkpoint of 3.09 s. It keeps its limit, and now has the cores to itself.
- In `TestNoWriterHoldsTheReadersOfACrampedCaptureNode`, three readers were still 38 s behind at the end. That is its known issue, but it also breaks `recovers` and `complete`, which the narrowed mark no longer excused. Those are now excused after a held checkpoint, and no other promise is.

## A mark excuses only its own symptom

`knownbug.Expected` used to accept any output that contained its pattern, so a run that also lost a commit passed. Now each failure must match.
Go 1.26 prints `t.Log` and `t.Error` alike, and a `*testing.T` cannot be wrapped where callers need that type. So what a marked test may call writes through `internal/lab/note`, which prints no file and line, and a test of the sources keeps it so.

Three marks failed under the new rule. Two had found their symptom only in a log that was printed afterwards, and one had a second symptom of the same bug.

## A second run at a load average of 400

- A webhook reused a number. That was [a real bug](reserving-a-webhooks-numbers.md), and is fixed.
- `TestAFirstLoadGoesOnAfterARecoveryOfRanges` began its recovery before the surviving store was back. It now waits for that.
- Python's burst of 150 updates in two phases had committed 142 when its time ran out.
- Java's example could not finish a handshake within 3 s, and Kubernetes' controllers made no pods in time.
- A Python reader had every change, but only one of the two reconnections that its test requires. We suppose that it stalled through a pause.

The burst failed again with only the rest of CI beside it, at a load average of 140: Java had made 409 of its 600 commits of one key in two minutes. We have not shown whether each was merely slow, or whether tries that outlast their turn of 250 ms made each other lose.
That test keeps its limits and its load, and now has the cores to itself. The last two items were not changed.

In that same run, `TestLocksThatTheHorizonOvertakesDoNotStopTheCheckpoint` saw a checkpoint of 2.13 s, and `TestPromisesHold/hostile_writers` one of 9.8 s. No answer was wrong.
We replayed the latter's seed on six clusters at once, three of this build and three of `8ca7be39`. All six broke `no-writer-holds`, at 3.7 to 7.1 s and at 6.4 to 8.2 s. So promise 12 does not hold against these writers on crowded cores, and that is not new.
Both tests keep their limits and seeds, and now run alone. That is no fix.

We then ran that seed twice at once on five cores, with every process told that it had 32. The violations all lay in the siege of the three largest transactions: 3.7 and 4.2 s where 2.96 are allowed, or 18 and 19 s by the clock.
The other hostile writers together held it for at most 1.5 s. The capture nodes fell behind two or three times, for 4 to 10 s each, and the ten consumers that each decode 96 MB made up the rest. Alone on five cores the seed passed, at 2.0 s.
So this is [the known issue of the largest transactions on crowded cores](bugs/a-large-commit-wasted-a-starved-stores-time.md), which has marked tests.

## A hiccup excuses nothing

Any measured stall, even one of 10 ms, used to let five tests try again and two others excuse a result. The stalls must now add up to 200 ms, which is the shortest silence for which a node suspects another.
An uneven scatter in `TestAdmin` needs a sign in the nodes as well.

## A compaction that took its own output for a full disk

`TestTheBallastAndACompactionDoNotCountOnTheSameRoom` failed once under the race detector. A compaction may go deeper into the reserve if the disk was nearly full without it, and it asked Pebble how much of the disk was its own. Pebble does not know of the test's compaction, which so seemed to have begun on a full disk. We infer that this showed only when the ballast had been laid first. A compaction now counts at least what its own file has, and the test is unchanged. Twelve copies of it on one core all failed before that, and all passed after it.

## Two races on a disk that stalled

- `TestAStandbyDoesNotChangeTheRulesOfTheCopyThatItRelieves` took an `--until` while the standby still ran, and the standby passed it. That copy now has none, and is interrupted.
- `TestCopyUnderAnOldSnapshotGivesANewColumnRightlyOrNotAtAll` looked for its row in the period in which the write had returned. The period's bill agreed with the stores, so the write had committed in an earlier one. The test now writes until a write begins and ends in one period.

## An acknowledgement that came before any commit

`TestHostedPostgres/AuthorityIsRenewedUnderARunningSink` took its sink's acknowledgement for a commit. But a new sink acknowledges its start before it stores anything, so a slow one passed both waits with no row loaded. The test now loads the table first.

## Five failures on starved cores

These came in two runs of CI at load averages of 400 and more. None was a wrong answer.

| Test | Cause | What changed |
|---|---|---|
| `TestTheCommandsOfTheREADMEPrintWhatItShows` | The demo's scenes each began by the clock, so it killed a store before it had shown any checkpoint | A scene begins only after the one before has shown one |
| `TestTheJavaExampleWritesAndReadsWithCertificates` | We infer that a JVM did not get through its start within the client's 30 s. The test took 170 s, and it passes in 130 s with a thirteenth of a core | It keeps its limits, and runs after the crowded stages |
| `TestLosersThatNoLongerWantTheKeyDoNotGiveUpInLine` | We infer the same of Python's 300 threads. It took 107 s, and passes in 68 s on that core | The same |
| `TestOurWriterLosesNoTransactionWhenTheStoresBecomeDistant` | A trace showed the client's measurement of the first jump arriving amid the second. The store then counts as distant, which is [an open bug](bugs/a-sudden-distance-costs-a-transaction.md) with a test of its own. We did not see the failure again, and a stall of 1.6 s would also explain it | Each jump has a new client. It still has one try |
| Fifteen tests of `internal/control/quorum`, in the same minute | Their nodes share one process, and kept missing the second in which a peer must answer | Nothing. The package passes on a core and a half |

## A refusal for another reason

`TestNoMemberIsRemovedWhileTheThirdIsAway` asked once for a removal, and required the refusal that too few nodes have answered. A node first gives itself half a second to confirm its quorum, and once refused for that instead, with a timeout.
A real node asks again, and so does the test now. A request that is granted still fails it at once, and it now also checks that the member stays. `TestARunningNodeIsNotRemovedOnAnothersWord` had the same race.
With the first confirmation made to time out, both failed before this change and pass after it.

## A lone writer's only transaction

`TestTheHarshScenariosPlayAndAreChecked/hot-key` failed once in a full run. It requires that the scenario's lone writer commits at least once, and gives it two seconds in which to begin.
On the crowded machine ordinary commits took 1.3 s at the median and up to 4.2 s just then. The writer began one transaction, which did not commit. The history was clean, and the measured stalls came to 0.56 s, where a second allows another try.

The test runs seven clusters at once, and had booked its mean of 1.9 cores. We raised that to twelve by hand in `costs.txt`, so that less runs beside it, and `make test-costs` will undo that. That was no fix. The first writer now goes on beyond its window until a transaction has committed, and the test passed 20 times with ten copies on four cores.

## The race detector's own crash

The detector sometimes failed a check of its own, always in a test that uses `testing/synctest`. Go 1.26's runtime gives all timers of a bubble one state in the detector, and a goroutine that finds its timer due fires it on its own thread. Two at once corrupt that state.
Eight goroutines in a bubble that each receive from `time.After(0)` in a loop crashed in 25 runs of 25 on four threads, three of them with a segmentation fault, and in none of 25 on one thread.

| Option | Verdict |
|---|---|
| One thread for the whole package | We had that for the sinks. It takes interleavings from tests that have no bubble, and over twenty other packages have bubbles |
| One thread for each test with a bubble | A test cannot be told from its name, and it loses the same interleavings |
| **Run a test again on one thread, only if the detector crashed before any race or failure had shown** | Chosen. The workers' model of the sinks, in which the crash was seen, has one thread from the start |

That second run, and the lone writer's longer window, were weaker checks. [Both have been undone](a-verdict-that-depends-on-the-code.md).

## Checks that had been weakened

A review found five. Each is as strict as it had been.

- The history's checker took a refusal of some keys as proof about those keys alone, whenever a named consumer read others. It proves the horizon of all keys, unless a consumer lacks some of the refused ones.
- Three tests read only the highest horizon where they had read the only one. They now read the lowest.
- A test of the log of decisions had stopped counting empty batches. It now lists every batch.
- The sinks' tests have all threads again under the race detector.
- A test of leases had been loosened after [a real failure](bugs/a-stall-ended-a-feeds-gathering.md).

## A trial that still ran in the crowd

`TestACrampedCaptureNodeDeliversTheLargestTransactions` broke `no-writer-holds` in a full run at a load average of 500, in which the host stole nearly a quarter of the cores' time. It counted 3.21 s where 2.96 are allowed. No answer was wrong.
It judges time, as the other test of that cramped node does, but had no rule. It keeps its limits and its seed, and now runs alone, which makes a full run up to three minutes longer.
That is no fix of [the largest transactions on crowded cores](bugs/a-large-commit-wasted-a-starved-stores-time.md).

## A rack and a zone that were never lost

`TestPromisesHold/lost_racks` and `lost_zones` failed in a run at a load average of 500 to 700, beside eight other workloads. Both histories were clean. Each fault first waits until `status` says that the cluster is ready, amid splits and moves. The first waited two minutes in vain, and the second until its 40 s were over. Two runs of this test had also failed to recover in time in an earlier crowded run.

We did not find out what `status` lacked, since the scheduler removes a failed test's files. The same commands then lost two racks and two zones, at a load average of 400. That is no explanation. [A follower that stayed behind](bugs/a-follower-with-a-slow-disk-stayed-behind.md), which was found and fixed just afterwards, may have been the cause, but the earlier failures came before that bug. So the known issues list it. The two runs judge time, so they keep their limits and seeds, and now run in the quiet stage.
