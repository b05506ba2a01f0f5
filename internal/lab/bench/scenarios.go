package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

// A Scenario is a row of windows, and what happens in each.
type Scenario struct {
	Name, About     string
	NeedsOwnCluster bool

	resize     func(*Config) // Departures from the reference load.
	proxied    bool
	huge       bool               // Its transactions need stores with raised limits.
	aged       bool               // Its stores hold several times their memory. See aged.go.
	readDelay  time.Duration      // Added to their reads that miss the page cache.
	setUp      func(*stage) error // Before the run.
	acts       []act
	afterwards deed // Once the load has ended.
	// tellsCaptures says that the proxies know which connections the capture nodes have made.
	tellsCaptures bool
	// tellsAll says that every node has a proxy, and that those know which node has made each connection.
	tellsAll bool
	// separable says that any of the disturbances may be played without the others.
	separable bool
	summarize func(*stage, *summary)
	symptom   symptom // Nil if status is not watched.
}

// A deed is done from the start of a window. Its context ends with the window.
type deed func(*stage, context.Context) error

type act struct {
	window  string
	seconds int
	do      deed
}

// Lengths of windows that follow Config.Seconds. A negative one divides it.
const (
	mainWindow    = 0
	quarterOfMain = -4 // Enough to catch up at five times the live rate.
	sixthOfMain   = -6
	twelfthOfMain = -12
)

// choose returns the acts that remain when only the named disturbances are played.
func (sc Scenario) choose(only string) ([]act, error) {
	if only == "" {
		return sc.acts, nil
	}
	if !sc.separable {
		return nil, fmt.Errorf("scenario %s has no disturbances to choose among; leave out --only", sc.Name)
	}
	names := strings.Split(only, ",")
	var known []string
	var acts []act
	for _, a := range sc.acts {
		name := strings.TrimPrefix(strings.TrimPrefix(a.window, afterPrefix), stillPrefix)
		always := name == result.WarmUp || name == before.window || name == after.window
		if !always && name == a.window {
			known = append(known, name)
		}
		if always || slices.Contains(names, name) {
			acts = append(acts, a)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("scenario %s has no disturbance %q; --only takes some of %s", sc.Name, name, strings.Join(known, ","))
		}
	}
	return acts, nil
}

// Config returns the scenario's full size, which is the reference load unless it says otherwise.
func (sc Scenario) Config() Config {
	cfg := Config{
		Traffic: workload.Traffic{Rate: 20_000}, Seconds: 30, Ranges: 3000, Consumers: 3, Writing: Writing{Linger: time.Millisecond},
		Patience: DefaultPatience, Peak: 35_000, HotRate: 400, HotWriters: 1000, Transactions: 8, LargeBytes: 80e6,
		Local: cluster.Config{Controls: 3, Stores: 9, Racks: 3, Captures: 2},
	}
	if sc.resize != nil {
		sc.resize(&cfg)
	}
	return cfg
}

func nothing(*stage, context.Context) error { return nil }

func lasting(seconds int) func(*Config) { return func(c *Config) { c.Seconds = seconds } }

// disturbed puts acts between a window to compare with and one to recover in.
func disturbed(acts ...act) []act {
	return append(append([]act{warmUp, before}, acts...), after)
}

// afterPrefix begins the name of the window in which to recover from one disturbance among several.
// stillPrefix begins that of one in which it goes on.
const afterPrefix, stillPrefix = "after ", "still "

// inTurn follows each act with a window of so many seconds to recover in.
func inTurn(recovery int, acts ...act) []act {
	all := []act{warmUp, before}
	for _, a := range acts {
		all = append(all, a, act{afterPrefix + a.window, recovery, nothing})
	}
	return all
}

func large(intent lean.Intent, disturb upset) []act {
	return []act{{result.WarmUp, warmUpSeconds, (*stage).carveImportRange}, before, {"large", mainWindow, largeTransactions(intent, disturb)}, after}
}

var (
	warmUp = act{result.WarmUp, warmUpSeconds, nothing}
	settle = act{result.WarmUp, 30, nothing} // For capture and the compactions to finish with the old rows.
	before = act{"before", 10, nothing}
	after  = act{"after", 5, nothing}
	steady = []act{warmUp, {"steady", mainWindow, nothing}}
)

// A fourth rack gives the lost replicas somewhere to go. The first still has a third of the stores.
func rackOf3000Leaders(c *Config) { c.Ranges, c.Local.Racks, c.Seconds = 9300, 4, 120 }

func rackLoss(silence deed) []act {
	return []act{warmUp, before, {"rack silent", 10, silence}, {"re-replication", mainWindow, (*stage).awaitRepair}, {"rack returns", 30, (*stage).wake}}
}

// 3,000 transactions of 100 writes a second leave 150 million changes waiting after 500 s.
func backlogOf150Million(c *Config) {
	c.Traffic, c.Seconds = workload.Traffic{Rate: 3000, Wide: true}, 500
}

// Three replicas of 18 ranges of 600 MB come to 8 GB on each of four stores.
func fullStores(c *Config) {
	c.Rate, c.Ranges, c.Local.Stores, c.Local.Racks = 2500, 18, 4, 4
	c.Seconds, c.HeldBytes, c.CaptureDisk = 600, 8e9, 256<<20
}

// A million open transactions take over a gigabyte, and the usual setting would let the heap grow to five times that.
func overloaded(c *Config) { c.Seconds, c.GCPercent = 60, 150 }

func oneRange(c *Config) { c.Rate, c.Ranges, c.Local.Stores, c.Seconds = 200, 1, 3, 45 }

func stall(during, catchingUp deed) []act {
	return []act{warmUp, before, {"stalled", mainWindow, during}, {"catching up", quarterOfMain, catchingUp}, {"after", 10, nothing}}
}

// Scenarios lists what `rangefeed bench` can run. The first is the default.
func Scenarios() []Scenario {
	return []Scenario{
		{Name: "steady", About: "the reference load and nothing else", acts: steady},
		{
			Name: "key-order", About: "a fourth consumer with order=key, timed from commit to change",
			setUp: also(Consumer{Name: "key-order", KeyOrder: true}), acts: steady,
		}, {
			Name: "feed-options", About: "order=key, HTTP, 64 prefixes and 8 partitions: live, beside a snapshot, and after a stall", NeedsOwnCluster: true,
			resize: func(c *Config) { c.Seconds, c.HeldBytes, c.CaptureDisk = 180, 200e6, 1<<30 }, setUp: addOptions, acts: feedOptions, summarize: summarizeOptions,
		}, {
			Name: "previous", About: "the consumers ask for previous values, of keys that mostly exist; then one reads it all again",
			resize: updates(20_000, 300), setUp: askForPrevious, acts: previousInCalm, afterwards: (*stage).replayPrevious, summarize: summarizePrevious,
		}, {
			Name: "previous-faults", About: "the same through splits, merges, leader changes, and killed capture nodes and a store", NeedsOwnCluster: true,
			resize: updates(20_000, 20), setUp: askForPrevious, acts: previousInFaults, afterwards: (*stage).replayPrevious, summarize: summarizePrevious,
		}, {
			Name: "locks", About: "a ten-minute transaction, one over 1,000 ranges, orphans and abandoned secondaries",
			resize: lasting(600), acts: disturbed(act{"locks", mainWindow, (*stage).Locks}), summarize: summarizeLocks,
		}, {
			Name: "slow-client", About: "a client with a 300 ms round trip",
			acts: disturbed(act{"slow client", mainWindow, (*stage).slowClient}),
		}, {
			Name: "hot-key", About: "stock clients share one key: one looping writer, 400 transactions a second, 1,000 looping writers",
			acts: hotKey, afterwards: (*stage).noteHotCommits, separable: true, summarize: summarizeHotKey, symptom: namesHotKey,
		}, {
			Name: "skewed", About: "plain Zipf keys, through dead clients' locks, a killed store, a wiped store and a lost rack", NeedsOwnCluster: true,
			resize: func(c *Config) { c.Hottest, c.Seconds = 100, 300 }, setUp: needThreeRacks, acts: skewed, separable: true, summarize: summarizeSkewed,
		}, {
			Name: "overload", About: "twice and three times the peak rate, from clients that back off and from clients that do not",
			resize: overloaded, setUp: planSurges, acts: overloads(nothing), afterwards: (*stage).noteCaptureLogs, separable: true, summarize: summarizeOverload, symptom: showsRefusals,
		}, {
			Name: "overload-transfers", About: "the same, while 200 leaders a second change stores",
			resize: overloaded, setUp: planSurges, acts: overloads((*stage).transferLeaders), afterwards: (*stage).noteCaptureLogs, separable: true, summarize: summarizeOverload, symptom: showsRefusals,
		}, {
			Name: "overload-stalls", About: "one store stands still for 3 s, and then all do; the time to calm after each", NeedsOwnCluster: true,
			acts: stallsUnderLoad, separable: true, summarize: func(_ *stage, s *summary) { s.table(storeMemory) },
		}, {
			Name: "awkward-clients", About: "floods on one lock, an overtaken commit, 100,000 old transactions, a slow client, endless locks",
			acts: awkwardClients, separable: true, summarize: summarizeAwkward,
		}, {
			Name: "large", About: "stock clients write eight transactions of 10,000 rows of 1 KB into one range at once",
			acts: large(lean.Commit, nil), summarize: summarizeLarge,
		}, {
			Name: "large-split", About: "the same, and the range splits before they commit",
			acts: large(lean.Commit, splitImports), summarize: summarizeLarge,
		}, {
			Name: "large-move", About: "the same, and the leader's replica moves before they commit",
			acts: large(lean.Commit, moveImports), summarize: summarizeLarge,
		}, {
			Name: "large-dead", About: "the same, but the clients die after their prewrites, and then the range splits",
			resize: lasting(45), acts: large(lean.AbandonLocks, splitImports), summarize: summarizeLarge,
		}, {
			Name: "no-quorum", About: "one range without a quorum, with a filtered and an order=key consumer", NeedsOwnCluster: true,
			setUp: also(Consumer{Name: "loads-only", Table: workload.Loads}, Consumer{Name: "key-order", KeyOrder: true}),
			acts:  disturbed(act{"isolating", 10, (*stage).strandOneRange}, act{"no quorum", mainWindow, (*stage).askWhatHolds}, act{"healed", 10, (*stage).wake}),
		}, {
			Name: "splits", About: "5,000 splits a minute: alone, then with merges and moves",
			resize: lasting(60), acts: disturbed(act{"splits only", 10, (*stage).splitsOnly}, act{"storm", mainWindow, (*stage).Storm}),
		}, {
			Name: "rack-loss", About: "a rack with 3,000 leaders goes silent, is re-replicated and returns", NeedsOwnCluster: true,
			resize: rackOf3000Leaders, acts: rackLoss(silence(firstRack)),
		}, {
			Name: "rack-loss-oracle", About: "the same, with the oracle in that rack", NeedsOwnCluster: true,
			resize: rackOf3000Leaders, acts: rackLoss(silence(firstRack, theOracle)),
		}, {
			Name: "rack-killed", About: "the oracle goes silent and stays so; then a rack is killed, and is re-replicated", NeedsOwnCluster: true,
			resize: rackOf3000Leaders, acts: []act{warmUp, before, {"oracle silent", 5, silence(theOracle)}, {"rack dead", 15, (*stage).killFirstRack}, {"re-replication", mainWindow, (*stage).awaitRepair}},
		}, {
			Name: "zone-loss", About: "the oracle's zone is killed, frozen, slowed, cut off, and cut off one way, in turn", NeedsOwnCluster: true,
			resize: threeZones, setUp: needThreeZones, acts: zoneFaults(true), separable: true, proxied: true, tellsAll: true,
		}, {
			Name: "zone-down", About: "the oracle's zone is killed, and later frozen; no proxy adds to the load", NeedsOwnCluster: true,
			resize: threeZones, setUp: needThreeZones, acts: zoneFaults(false), separable: true,
		}, {
			Name: "silent-store", About: "one store goes silent", NeedsOwnCluster: true,
			resize: lasting(10), acts: disturbed(act{"store silent", mainWindow, silence(firstStore)}, act{"store returns", 10, (*stage).wake}),
		}, {
			Name: "slow-store", About: "all that is sent to one store, and its answers, are delayed by 300 ms", NeedsOwnCluster: true, proxied: true,
			resize: func(c *Config) { c.Rate, c.Seconds = 10_000, 15 }, acts: disturbed(act{"store slow", mainWindow, (*stage).delayStore}),
		}, {
			Name: "unheard-store", About: "the capture nodes, and nobody else, hear nothing from one store", NeedsOwnCluster: true, proxied: true, tellsCaptures: true,
			resize: lasting(10), acts: disturbed(act{"store unheard", mainWindow, (*stage).cutStoreFromCapture}),
		}, {
			Name: "stuttering-store", About: "one store freezes for 100 to 400 ms, about once a second", NeedsOwnCluster: true,
			resize: lasting(15), acts: disturbed(act{"store stutters", mainWindow, (*stage).stutter}),
		}, {
			Name: "silent-oracle", About: "the oracle goes silent", NeedsOwnCluster: true,
			resize: lasting(10), acts: disturbed(act{"oracle silent", mainWindow, silence(theOracle)}, act{"oracle returns", 10, (*stage).wake}),
		}, {
			Name: "planned-restart", About: "the stores are stopped and started, one after another", NeedsOwnCluster: true,
			resize: lasting(60), acts: disturbed(act{"restarts", mainWindow, (*stage).restartStores}),
		}, {
			Name: "rolling-upgrade", About: "every node is restarted as soon as it has a permit, and the upgrade is finalized", NeedsOwnCluster: true,
			resize: lasting(45), acts: disturbed(act{"upgrade", mainWindow, (*stage).upgradeNodes}),
		}, {
			Name: "crash-beside-dead", About: "a store dies, and ten seconds later one of its peers is killed and started", NeedsOwnCluster: true,
			resize: lasting(10), acts: disturbed(act{"store dead", 10, (*stage).killFirstStore}, act{"peer crashes", mainWindow, (*stage).crashSecondStore}),
		}, {
			Name: "jitter", About: "80% of 40,000 commits/s, with up to 20 ms of jitter between nodes", NeedsOwnCluster: true, proxied: true,
			resize: func(c *Config) { c.Rate, c.Seconds = 32_000, 600 }, acts: disturbed(act{"jitter", mainWindow, (*stage).jitter}),
		}, {
			Name: "stall", About: "one consumer stops until 150 million changes are waiting",
			resize: backlogOf150Million, setUp: stallOne, acts: stall(nothing, nothing),
		}, {
			Name: "stall-capture-dies", About: "the same, and its capture node dies while it catches up", NeedsOwnCluster: true,
			resize: backlogOf150Million, setUp: stallOne, acts: stall(nothing, (*stage).killStalledOnesCapture),
		}, {
			Name: "stall-small-disk", About: "the same, with a --disk too small for the backlog", NeedsOwnCluster: true,
			resize: func(c *Config) { backlogOf150Million(c); c.CaptureDisk = 256 << 20 }, setUp: stallOne, acts: stall(nothing, nothing),
		}, {
			Name: "stall-ten-minutes", About: "at the reference load, one consumer stops for ten minutes, with a --disk too small for them", NeedsOwnCluster: true,
			resize: func(c *Config) { c.Seconds, c.CaptureDisk = 600, 1<<30 }, setUp: stallOne, acts: stall(nothing, nothing),
		}, {
			Name: "stall-full-stores", About: "the same on four stores that hold 8 GB each in ranges of 600 MB, at 625 commits/s each", NeedsOwnCluster: true,
			resize: fullStores, setUp: stallOne, acts: slices.Replace(stall(nothing, nothing), 0, 1, settle),
		}, {
			Name: "old-gap", About: "on those stores, a consumer reads ten minutes' changes that lie under two hours' worth", NeedsOwnCluster: true,
			resize: func(c *Config) { fullStores(c); c.Seconds = oldGapSeconds / 5 }, setUp: needOldRows, summarize: summarizeOldGap,
			acts: []act{settle, {before.window, 20, nothing}, {"old gap", mainWindow, (*stage).readOldGap}},
		},
		recoverScenario,
		standbyScenario,
		agedScenario("aged", "inserts, reads, previous values, a snapshot, collection, a rebuild, a backup and a restore, on slow disks that hold five times the memory", slowRead),
		agedScenario("aged-fast", "the same without the 0.75 ms that are added to each read of a disk", 0),
		{
			Name: "stall-new-capture", About: "as stall, catching up on a capture node that has only just started", NeedsOwnCluster: true,
			resize: backlogOf150Million, setUp: stallForNewCapture, acts: stall((*stage).startNewCapture, nothing),
		}, {
			Name: "capture-paused", About: "a capture node is frozen under load, and wakes", NeedsOwnCluster: true,
			resize: lasting(60), acts: disturbed(act{"capture paused", mainWindow, silence(firstCapture)}, act{"capture returns", 20, (*stage).wake}),
		}, {
			Name: "huge-transaction", About: "one transaction a quarter larger than capture's memory",
			huge: true, acts: disturbed(act{"huge transaction", mainWindow, (*stage).outgrowCapture}),
		}, {
			Name: "million-keys", About: "TiKV's client commits a million values of 250 bytes to a cluster of one range",
			resize: oneRange, huge: true, acts: disturbed(act{"million keys", mainWindow, stockTransaction(1_000_000, 250)}),
		}, {
			Name: "largest-values", About: "the same with 150 values of 4 MiB",
			resize: oneRange, huge: true, acts: disturbed(act{"largest values", mainWindow, stockTransaction(150, 4<<20)}),
		}, {
			Name: "stalled-connections", About: "1,000 HTTP feeds that are never read",
			resize: lasting(60), acts: disturbed(act{"1,000 stalled", mainWindow, (*stage).stallConnections}),
		}, {
			Name: "scatter", About: "the time to split and scatter to 5,000 ranges",
			resize: func(c *Config) { c.Ranges, c.Seconds = 5000, 5 }, acts: steady,
		}, {
			Name: "idle", About: "150,000 ranges on 12 stores, with only enough commits to time the lag",
			resize: func(c *Config) { c.Rate, c.Ranges, c.Local.Stores = 10, 150_000, 12 },
			acts:   []act{{result.WarmUp, 15, nothing}, {"idle", mainWindow, nothing}}, afterwards: (*stage).noteMemoryPerReplica,
		}, {
			Name: "quiet", About: "100 stores with one commit a second, and then what they send and spend with no client at all",
			resize: func(c *Config) { c.Rate, c.Ranges, c.Local.Stores = 1, 37_500, 100 },
			acts:   []act{{result.WarmUp, warmUpSeconds, (*stage).hush}, {"quiet", mainWindow, nothing}}, afterwards: (*stage).noteRest,
		}, {
			Name: "store-restart", About: "a store with 10,000 replicas is killed and started", NeedsOwnCluster: true,
			resize: func(c *Config) { c.Rate, c.Ranges, c.Local.Stores, c.Seconds = 5000, 10_000, 3, 20 },
			acts:   disturbed(act{"restart", mainWindow, (*stage).crashStore}),
		}, {
			Name: "replay", About: "after the load, one consumer reads it all again, over gRPC and over HTTP",
			resize: lasting(60), acts: steady, afterwards: (*stage).replay,
		},
	}
}
