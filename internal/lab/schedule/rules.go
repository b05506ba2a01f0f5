//go:build linux

package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// startsClusters matches the packages that start clusters, wait on real time, or run thousands of seeds.
// The race detector runs on every other package, and so on a new one too.
var startsClusters = regexp.MustCompile(`^\./(client|client/kv|cmd/rangefeed|docs|integration.*|` +
	`internal/(backup/importer|capture|capture/serve|control|control/oracle|control/quorum|node|store|store/tikv)|` +
	`internal/lab/(bench|cluster|conformance|demo|fault|hostile|oddreaders|released|sim|streamtest|surge|verify))$`)

// needs is what sets a test apart from the usual ones.
type needs struct {
	// timed tests judge real time, so they have the machine to themselves, and a real disk.
	timed bool
	// quiet tests judge real time too, but leave most cores idle. They run beside each other, and beside nothing else.
	quiet bool
	// disk tests need a real file system. The files of all others are in memory, where no test's syncs delay another's.
	disk bool
	// threads bounds a test that would fill all the cores that it is given.
	threads int
	args    []string
}

// A rule gives its needs to one test, or with the name "*" to all of a package.
// A rule for a subtest makes that a process of its own.
type rule struct {
	suite     suite
	dir, name string
	needs
}

var rules = []rule{
	{unit, "./internal/control", "TestAControlNodeStopsPromptlyThoughAPeerIsSilent", needs{timed: true}},
	{unit, "./internal/store/tikv", "TestAShortScanDoesNotWaitForScansOfGarbage", needs{timed: true}},
	{integration, "./internal/lab/hostile", "TestANewLeaderIsNotHeldByLocksFromBelowTheHorizon", needs{timed: true}},
	{integration, "./internal/lab/hostile", "TestLargeRollbacksOfNothingDoNotHoldTheCheckpoint", needs{timed: true}},
	{integration, "./internal/lab/hostile", "TestLocksThatTheHorizonOvertakesDoNotStopTheCheckpoint", needs{timed: true}},
	{integration, "./integration/writers", "TestTheTriesOfAnUpdateDoNotGrowWithTheBurstThatItIsIn", needs{timed: true}},
	{integration, "./integration/writers", "TestLosersThatNoLongerWantTheKeyDoNotGiveUpInLine", needs{timed: true}},
	{integration, "./integration/writers", "TestTheJavaExampleWritesAndReadsWithCertificates", needs{timed: true}},
	{integration, "./internal/lab/surge", "TestAnOverloadOfRealProcessesKeepsThePromises", needs{timed: true}},
	{integration, "./internal/lab/surge", "TestTwelveStoresToACoreKeepThePromises", needs{timed: true}},
	{integration, "./internal/lab/verify", "TestNoWriterHoldsTheReadersOfACrampedCaptureNode", needs{timed: true}},
	{integration, "./internal/lab/verify", "TestACrampedCaptureNodeDeliversTheLargestTransactions", needs{timed: true}},
	{integration, "./integration/faults", "TestPromisesHold/hostile_writers", needs{timed: true}},
	{integration, "./internal/lab/surge", "TestSkewedKeysCalmAfterARackIsLost", needs{timed: true}},
	{unit, "./internal/lab/bench", "TestTheHarshScenariosPlayAndAreChecked", needs{timed: true}},

	{unit, "./client/kv", "TestCommitsGetPastASilentStoreAndASilentOracle", needs{quiet: true}},
	{unit, "./client/kv", "TestAnOverwriteConflictsOnlyIfItsKeyIsAlsoSetOrLocked", needs{quiet: true}},
	{unit, "./internal/control", "TestWithAControlNodeAwayTheOracleKeepsItsOfficeThroughStallsButNotItsDeath", needs{quiet: true}},
	{unit, "./internal/node", "TestTheRefusalOfAnOverlongRequestArrivesWhole", needs{quiet: true}},
	{unit, "./internal/lab/conformance", "TestReadyDoesNotFlickerWhileLeadersAreHandedOver", needs{quiet: true}},
	{unit, "./internal/lab/conformance", "TestTheFeedGoesOnAcrossABrokenLinkBetweenUnevenRacks", needs{quiet: true}},
	{unit, "./internal/lab/conformance", "TestACaptureNodeThatMissesALeaderBlamesTheLinkUntilThatStoreDies", needs{quiet: true}},
	{unit, "./internal/lab/conformance", "TestOurWriterCommitsWithARoundTripOf300Milliseconds", needs{quiet: true}},
	{unit, "./internal/lab/conformance", "TestOurWriterCommitsALargeValueOverANarrowLink", needs{quiet: true}},
	{unit, "./internal/lab/verify", "TestPromisesHoldUnderOverlappingFaults", needs{quiet: true}},
	{integration, "./internal/lab/verify", "TestPromisesHoldUnderOverlappingFaultsOnTwoCores", needs{quiet: true}},
	{integration, "./internal/lab/verify", "TestTheLargestTransactionsDoNotHoldTenConsumersOnTwoCores", needs{quiet: true}},
	{integration, "./integration/faults", "TestPromisesHold/lost_racks", needs{quiet: true}},
	{integration, "./integration/faults", "TestPromisesHold/lost_zones", needs{quiet: true}},
	{integration, "./integration/operator", "TestAClusterWithoutZonesRaisesNoAlert", needs{quiet: true}},
	{integration, "./integration/operator", "TestAlertsAndDashboardFitARealCluster", needs{quiet: true}},
	{integration, "./integration/writers", "TestJavaGetsPastASilentHostOfAName", needs{quiet: true}},
	{integration, "./integration/sinks", "TestALedgerOfTheLastReleaseIsSplitTwiceAmidALoad", needs{quiet: true}},
	{integration, "./integration/sinks", "TestNoBackupBillsWhatAPartitionHasDiscardedSinceASplit", needs{quiet: true}},
	{integration, "./integration/sinks", "TestWorkersTakeOverALedgerOfTheLastRelease", needs{quiet: true}},

	{unit, "./internal/disk", "*", needs{disk: true}},
	{unit, "./internal/node", "TestOnlyACopyOfADirectoryIsTakenForOne", needs{disk: true}},
	{unit, "./internal/node", "TestABirthTimeThatAPowerCutHasDamagedProvesNoCopy", needs{disk: true}},
	{unit, "./internal/store", "TestANodeSyncsTheFilesThatItFindsBeforeItServes", needs{disk: true}},
	{integration, "./integration/faults", "TestPromisesHold/bad_disks", needs{disk: true}},
	{integration, "./integration/faults", "TestPromisesHold/stuck_disks", needs{disk: true}},

	{unit, "./internal/lab/sim", "*", needs{threads: 6}},
	{integration, "./internal/lab/sim", "*", needs{threads: 6}},

	// These two are in the unit suite too. Here the tutorial has the outside systems, and the simulation further seeds.
	{integration, "./docs", "TestTheCommandsOfTheTutorialPrintWhatItShows", needs{}},
	{integration, "./internal/lab/sim", "TestOddSeedsInPlaintext", needs{threads: 6, args: []string{"-seed=251", "-plaintext-seeds=750"}}},
}

func (r rule) covers(t test) bool {
	name, _, _ := strings.Cut(r.name, "/")
	return r.suite.name == t.suite && r.dir == t.dir && (name == "*" || name == t.name)
}

// hasRule reports whether a rule names the test itself.
func hasRule(t test) bool {
	return slices.ContainsFunc(rules, func(r rule) bool { return r.name != "*" && r.covers(t) })
}

// applyRules gives each test the needs of the last rule that covers it. If the tests are the whole
// of their suites, it refuses a rule that covers none, since that test has been renamed and has lost its needs.
func applyRules(tests []test, rules []rule, suites []suite, whole bool) ([]test, error) {
	var subtests []test
	for _, r := range rules {
		used := false
		for i, t := range tests {
			switch {
			case !r.covers(t):
				continue
			case strings.Contains(r.name, "/"):
				tests[i].apart = append(t.apart, exactly(r.name))
				t.name, t.apart, t.needs = r.name, nil, r.needs
				subtests = append(subtests, t)
			default:
				tests[i].needs = r.needs
			}
			used = true
		}
		if !used && whole && slices.ContainsFunc(suites, func(s suite) bool { return s.name == r.suite.name }) {
			return nil, fmt.Errorf("rules.go names %s in %s, and the suite %s has no such test", r.name, r.dir, r.suite.name)
		}
	}
	return append(tests, subtests...), nil
}

// exactly returns the pattern that selects a test or a subtest, and nothing beside it.
func exactly(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}
