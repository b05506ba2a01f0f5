package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

const (
	startTimeout   = 2 * time.Minute
	prepareTimeout = 20 * time.Minute
	localSamples   = 4_000_000 // In one process there is no file to keep small.
	// One generator's mutex serves about this many commits a second with ease.
	ratePerGenerator = 30_000
	// With more stores its messages are smaller, and each commit costs it more, until each has messages of its own.
	storesPerGenerator, unbatchedRatePerGenerator = 25, 2000
	warmUpSeconds                                 = 3
	minPartSeconds                                = 3
)

// Config is the size of a run. Start from Scenario.Config.
type Config struct {
	workload.Traffic
	Seconds   int // Of the scenario's main window.
	Ranges    int
	Consumers int
	Hedge     client.Hedge // The consumers'.
	// Generators is the fewest that share the rate. Each is one client, with connections of its own.
	Generators int
	// OwnCores, if set, is how many cores the generators and consumers get for themselves. The local
	// nodes get the others. On shared cores a busy cluster starves its clients, whose locks then live long.
	OwnCores int
	// RoundTrip, if set, is added to every round trip to a local node.
	RoundTrip time.Duration
	// Stalls take time from the local nodes, from the start of the load.
	Stalls cluster.Stalls
	Writing
	// Only, if set, names the disturbances to play, with commas between them.
	Only string
	// Patience, if set, is how long after the end the run waits for a frozen cluster.
	Patience time.Duration

	// GCPercent, if set, is the Go collector's setting that suits the scenario. The caller applies it.
	GCPercent int

	Peak                int   // The commits a second of which an overload is a multiple.
	HotRate, HotWriters int   // Transactions a second on the hot key, and writers that loop on it.
	Transactions        int   // How many large transactions run at once.
	LargeBytes          int64 // Their size, in all.

	// HeldBytes, if set, is how much each of Local.Stores is given of old rows before the run.
	HeldBytes int64

	// Existing, if it names control nodes, is driven instead of a local cluster.
	Existing Target
	Local    cluster.Config
	// PreviousBinary, if set, is what the local nodes run until a scenario upgrades them.
	PreviousBinary string
	// CaptureMemory and CaptureDisk, if set, are the local capture nodes' budgets in bytes.
	CaptureMemory, CaptureDisk int64
}

// A stage is what a scenario acts on.
type stage struct {
	*Session
	cfg           Config
	cluster       *cluster.Cluster // Nil for an existing one.
	network       *fault.Network   // Nil unless the scenario asks for proxies.
	consumers     []Consumer
	clients       []driver        // One for each generator, unless they use the stock client.
	windows       []result.Window // One for each act.
	oldRows       []oldCommit
	unlimited     error // Why the memory of aged stores could not be limited.
	backingUp     sync.Mutex
	backedUpMB    float64
	silenced      []*cluster.Node
	heal          func() error // Nil unless a zone has been struck.
	standby       *standbySite // Nil unless the scenario has one.
	plannedSurges []surge      // For the session, once there is one.
	hotCommits    map[int]int  // On the hot key, in each second.
	shownInStatus []bool       // Whether status showed the scenario's symptom, in each second.
}

// Run plays a scenario in this process, and returns its checked figures.
func Run(ctx context.Context, sc Scenario, cfg Config, progress io.Writer) (_ *result.Report, err error) {
	sc.acts, err = sc.choose(cfg.Only)
	if err != nil {
		return nil, err
	}
	if sc.aged {
		cfg.Old = agedRows(cfg)
	}
	st := &stage{cfg: cfg, hotCommits: map[int]int{}}
	plan := st.layOut(sc)
	target, where := cfg.Existing, fmt.Sprintf("an existing one, %d ranges", cfg.Ranges)
	if len(target.Control) == 0 {
		where = fmt.Sprintf("%d stores, %d ranges, %d control and %d capture nodes, all on this machine", cfg.Local.Stores, cfg.Ranges, cfg.Local.Controls, cfg.Local.Captures)
		if cfg.OwnCores > 0 {
			where += fmt.Sprintf(" but for %d cores that the clients have", cfg.OwnCores)
		}
		if len(cfg.Stalls.Roles) > 0 {
			where += ", with stalls of " + cfg.Stalls.String()
		}
		if cfg.Local.Binary != "" {
			where += ", run by " + filepath.Base(cfg.Local.Binary)
		}
		fmt.Fprintln(progress, "starting", where)
		defer func() { err = errors.Join(err, st.tearDown()) }()
		if target, err = st.startCluster(ctx, sc); err != nil {
			return nil, err
		}
		var cancel context.CancelFunc
		ctx, cancel = endOnCrash(ctx, st.cluster)
		defer cancel()
	} else if sc.NeedsOwnCluster {
		return nil, fmt.Errorf("scenario %s acts on the nodes themselves, so it needs its own local cluster; leave out --control", sc.Name)
	}
	if sc.setUp != nil {
		if err := sc.setUp(st); err != nil {
			return nil, err
		}
	}
	preparing, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	stores := 0
	if st.cluster != nil {
		stores = cfg.Local.Stores
	}
	took, err := Prepare(preparing, target, stores, cfg.Ranges, progress)
	if err != nil {
		return nil, err
	}
	if cfg.HeldBytes > 0 {
		if st.oldRows, err = writeOldRows(ctx, target, cfg, progress); err != nil {
			return nil, fmt.Errorf("write the old rows: %w", err)
		}
		if sc.aged && cfg.HeldBytes >= minStoreMemory { // Fewer cost nothing to sweep.
			if err := st.sweepOldRows(ctx, target); err != nil {
				return nil, fmt.Errorf("raise the horizon past the old rows: %w", err)
			}
		}
		where += fmt.Sprintf(", with %.1f GB of old rows on each store", float64(cfg.HeldBytes)/1e9)
	}
	// A client reads the whole directory and dials every store, which in a large cluster outlasts the warm-up.
	for !cfg.Stock && len(st.clients) < plan.Generators {
		db, err := target.openLean(preparing, cfg.Writing)
		if err != nil {
			return nil, err
		}
		defer db.Close()
		st.clients = append(st.clients, db)
	}
	if st.Session, err = Join(ctx, target, plan); err != nil {
		return nil, err
	}
	st.patience, st.surges = cmp.Or(cfg.Patience, DefaultPatience), st.plannedSurges
	st.note(fmt.Sprintf("seconds to split and scatter to %d ranges", cfg.Ranges), took.Seconds())
	err = st.play(ctx, sc, progress)
	part := st.Finish()
	if err != nil {
		return nil, err
	}
	report, err := result.Merge([]*result.Part{part}, nil)
	if err != nil {
		return nil, err
	}
	report.Scenario, report.Cluster = sc.Name, where
	if cfg.Stock {
		report.Traffic += "; through TiKV's Go client"
	}
	if sc.summarize != nil {
		st.summarize(sc, report)
	}
	return report, nil
}

func (st *stage) layOut(sc Scenario) result.Plan {
	at := 0
	for _, a := range sc.acts {
		w := result.Window{Name: a.window, From: at, To: at + cmp.Or(a.seconds, st.cfg.Seconds)}
		if a.seconds < 0 {
			w.To = at + max(st.cfg.Seconds/-a.seconds, minPartSeconds)
		}
		st.windows, at = append(st.windows, w), w.To
	}
	teams := []string{"billing", "search", "warehouse"}
	for i := range st.cfg.Consumers {
		c := Consumer{Name: teams[i%len(teams)], Prefer: i * max(st.cfg.Local.Shards, 1), Hedge: st.cfg.Hedge}
		if i >= len(teams) {
			c.Name += strconv.Itoa(i/len(teams) + 1)
		}
		st.consumers = append(st.consumers, c)
	}
	each := ratePerGenerator
	if st.cfg.Commit == sequence.TwoPhase && !st.cfg.Stock { // Those commits go through TiKV's client, which carries far fewer.
		each /= 10
	}
	return result.Plan{Seconds: at, Traffic: st.cfg.Traffic, Generators: max(st.cfg.Generators, (st.cfg.Rate+each-1)/each, min(st.cfg.Local.Stores/storesPerGenerator, st.cfg.Rate/unbatchedRatePerGenerator)), MaxSamples: localSamples}
}

func (st *stage) startCluster(ctx context.Context, sc Scenario) (_ Target, err error) {
	local := st.cfg.Local
	local.Args = map[cluster.Role][]string{}
	for flag, size := range map[string]int64{"--memory": st.cfg.CaptureMemory, "--disk": st.cfg.CaptureDisk} {
		if size > 0 {
			local.Args[cluster.Capture] = append(local.Args[cluster.Capture], flag, strconv.FormatInt(size, 10))
		}
	}
	if sc.huge || st.cfg.LargeBytes > maxImportBytes || st.cfg.LargeBytes/int64(max(st.cfg.Transactions, 1)) > maxImportBytes/3 {
		local.Args[cluster.Store] = []string{"--max-txn-keys", "100000000", "--max-txn-size", "1TB"}
	}
	if st.cfg.OwnCores > 0 {
		confine, err := divideCores(st.cfg.OwnCores)
		if err != nil {
			return Target{}, err
		}
		local.Customize = func(n *cluster.Node) { n.Confine = confine }
	}
	if st.cluster, err = cluster.New(local); err != nil {
		return Target{}, err
	}
	if sc.aged {
		st.ageStores(st.cluster)
	}
	for _, n := range st.cluster.Nodes() {
		n.Binary = st.cfg.PreviousBinary
	}
	if sc.proxied || st.cfg.RoundTrip > 0 {
		if err := st.putProxies(sc); err != nil {
			return Target{}, err
		}
	}
	if err := st.cluster.Start(); err != nil {
		return Target{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	target := Target{Control: st.cluster.ControlAddrs(), Capture: st.cluster.CaptureAddrs(), Certs: st.cluster.AdminCerts}
	if st.cfg.RoundTrip > 0 { // Clients go through the proxies too.
		for i, n := range st.cluster.Controls {
			target.Control[i] = n.Addr()
		}
		for i, n := range st.cluster.Captures {
			target.Capture[i] = n.Addr()
		}
	}
	return target, st.cluster.WaitReady(ctx)
}

func (st *stage) tearDown() error {
	if st.network != nil {
		defer st.network.Close()
	}
	if st.cluster == nil {
		return nil
	}
	return errors.Join(st.standby.close(), st.cluster.Crashed(), st.cluster.Close())
}

// endOnCrash spares the wait for a run whose figures would be void.
func endOnCrash(ctx context.Context, c *cluster.Cluster) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	nodes := c.Nodes()
	go every(ctx, pollInterval, func(int) {
		for _, n := range nodes {
			if n.Crashed() != nil {
				cancel()
			}
		}
	})
	return ctx, cancel
}

// play runs the writers and the acts to their end, and the readers until they have everything.
func (st *stage) play(ctx context.Context, sc Scenario, progress io.Writer) error {
	all, reading := errgroup.WithContext(ctx)
	var late []string
	for _, c := range st.consumers {
		if all.Go(func() error { return st.Consume(reading, c) }); c.Only != "" {
			late = append(late, c.Only)
		}
	}
	all.Go(func() error { return st.WatchNodes(reading, 1, late...) })
	all.Go(func() error { st.WatchSelf(reading, "bench"); return nil })
	if sc.aged {
		all.Go(func() error { return st.keepAged(reading, sc.readDelay) })
		all.Go(func() error { return st.readRows(reading) })
	}
	if sc.symptom != nil {
		all.Go(func() error { st.watchStatus(reading, sc.symptom); return nil })
	}
	all.Go(func() error { st.ShowProgress(reading, progress); return nil })
	all.Go(func() error {
		writers, writing := errgroup.WithContext(reading)
		if st.cluster != nil { // Its context ends when the writers have.
			all.Go(func() error { st.cluster.Stall(writing, st.cfg.Stalls, st.seed()); return nil })
		}
		for i := range st.plan.Generators {
			writers.Go(func() error {
				if st.clients == nil {
					return st.Generate(writing, i, st.cfg.Writing)
				}
				return st.writerOn(st.clients[i], i, st.cfg.Writing).generateAll(writing)
			})
		}
		for i := range st.surgeGenerators() {
			writers.Go(func() error { return st.generateSurges(writing, i) })
		}
		for i, a := range sc.acts {
			writers.Go(func() error {
				return st.During(writing, st.windows[i], func(ctx context.Context) error { return a.do(st, ctx) })
			})
		}
		if err := writers.Wait(); err != nil {
			return err
		}
		return st.EndFeeds(reading)
	})
	if err := all.Wait(); err != nil || sc.afterwards == nil {
		return err
	}
	return sc.afterwards(st, ctx)
}
