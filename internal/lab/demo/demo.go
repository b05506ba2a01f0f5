// Package demo shows the main job from start to finish, on a cluster of real
// processes: traffic flows, a store is killed, ranges split, a consumer loses
// its capture node, and billing still closes its period to the last change.
//
// Nothing in it is staged. It fails if the totals differ.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

const (
	timeLimit   = 80 * time.Second
	firstRanges = 30
	finalRanges = 150
	ratePerCore = 125 // Leaves even two cores mostly idle.
	maxRate     = 2000
)

// A scene is a few seconds of the story.
type scene struct {
	seconds int
	begin   func(*show, context.Context) error
}

var scenes = []scene{
	{4, (*show).introduce},
	{5, (*show).killStore},
	{4, (*show).splitRanges},
	{4, (*show).killCapture},
}

// A show is one performance.
type show struct {
	screen  *screen
	cluster *cluster.Cluster
	admin   *client.Admin
	session *bench.Session
	billing *billing
	group   *errgroup.Group // For work that outlasts its scene.
	rate    int
}

// Run performs the demo on out, with colours if asked, and leaves nothing running.
// An empty binary means the running one.
func Run(ctx context.Context, binary string, out io.Writer, colour bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeLimit)
	defer cancel()
	s := &show{screen: &screen{out: out, colour: colour}, rate: min(ratePerCore*runtime.GOMAXPROCS(0), maxRate)}
	if s.cluster, err = cluster.New(cluster.Config{Binary: binary, Controls: 3, Stores: 4, Captures: 2}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.cluster.Crashed(), s.cluster.Close()) }()
	target := bench.Target{Control: s.cluster.ControlAddrs(), Capture: s.cluster.CaptureAddrs()}
	if s.admin, err = client.NewAdmin(client.AdminConfig{Control: target.Control}); err != nil {
		return err
	}
	defer s.admin.Close()
	if err := s.startCluster(ctx, target); err != nil {
		return err
	}
	feeds, err := client.New(client.Config{Addresses: target.Capture})
	if err != nil {
		return err
	}
	defer feeds.Close()

	plan := result.Plan{Traffic: workload.Traffic{Rate: s.rate}, Generators: 1, MaxSamples: 1 << 20}
	for _, sc := range scenes {
		plan.Seconds += sc.seconds
	}
	if s.session, err = bench.Join(ctx, target, plan); err != nil {
		return err
	}
	err = s.perform(ctx, feeds, plan.Seconds)
	record := s.session.Finish()
	if err != nil {
		return err
	}
	return s.closeTheBooks(ctx, record)
}

func (s *show) startCluster(ctx context.Context, target bench.Target) error {
	began := time.Now()
	s.screen.heading("Starting a cluster: 3 control nodes, 4 stores and 2 capture nodes, each a process")
	if err := s.cluster.Start(); err != nil {
		return err
	}
	if err := s.cluster.WaitReady(ctx); err != nil {
		return err
	}
	if _, err := bench.Prepare(ctx, target, len(s.cluster.Stores), firstRanges, io.Discard); err != nil {
		return err
	}
	s.screen.say("Ready in %.1f s, with %d ranges of three replicas each. Watch it at http://%s/", time.Since(began).Seconds(), firstRanges, target.Control[0])
	return nil
}

func (s *show) perform(ctx context.Context, feeds *client.Client, seconds int) (err error) {
	if s.billing, err = openBilling(ctx, feeds, s.session.Start(), seconds); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	s.group = group
	group.Go(func() error { return s.billing.read(ctx, s.screen) })
	group.Go(func() error { return s.session.Consume(ctx, bench.Consumer{Name: "search", Prefer: 1}) })
	group.Go(func() error {
		if err := s.session.Generate(ctx, 0, bench.Writing{}); err != nil {
			return err
		}
		return s.session.EndFeeds(ctx)
	})
	group.Go(func() error { return s.playScenes(ctx) })
	return group.Wait()
}

// playScenes begins each scene on time, or on a slow machine once the one before has shown a checkpoint.
func (s *show) playScenes(ctx context.Context) error {
	var w result.Window
	for i, sc := range scenes {
		if i > 0 {
			<-s.billing.begun
			s.billing.showPulse(s.screen)
		}
		w = result.Window{From: w.To, To: w.To + sc.seconds}
		if err := s.session.During(ctx, w, func(context.Context) error { return sc.begin(s, ctx) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *show) introduce(context.Context) error {
	s.screen.heading("Freight traffic begins: %s transactions a second, and billing reads the feed", count(uint64(s.rate)))
	s.billing.showChanges()
	return nil
}

func (s *show) killStore(ctx context.Context) error {
	status, err := s.admin.Status(ctx)
	if err != nil {
		return err
	}
	busiest := slices.MaxFunc(status.Stores, func(a, b client.StoreStatus) int { return a.Leaders - b.Leaders })
	s.screen.heading("kill -9 the store that leads the most ranges (%d of %d)", busiest.Leaders, status.Ranges)
	s.screen.say("The checkpoint waits for their new leaders. It never skips ahead.")
	s.cluster.NodeAt(busiest.Address).Kill()
	return nil
}

func (s *show) splitRanges(ctx context.Context) error {
	s.screen.heading("Splitting the %d ranges into %d, under load and with that store still dead", firstRanges, finalRanges)
	s.group.Go(func() error { return s.admin.Split(ctx, workload.Boundaries(finalRanges)...) })
	return nil
}

func (s *show) killCapture(context.Context) error {
	s.screen.heading("kill -9 the capture node that billing is reading from")
	s.screen.say("The other has the same feed, so billing resumes there from its last checkpoint.")
	s.cluster.NodeAt(s.billing.reader.Nodes()[0]).Kill()
	return nil
}

func (s *show) closeTheBooks(ctx context.Context, record *result.Part) error {
	b := s.billing
	s.screen.heading("Closing the billing period %s to %s", clock(b.from+1), clock(b.until+1))
	s.screen.say("A checkpoint has reached its end, so nothing more can arrive for it.")
	stored, err := s.admin.Audit(ctx, b.from, b.until, client.Keys{})
	if err != nil {
		return fmt.Errorf("audit the stores: %w", err)
	}
	s.screen.say("")
	s.screen.say("  billing received   %9s changes, digest %016x", count(b.total.Count), b.total.Digest)
	s.screen.say("  the stores hold    %9s changes, digest %016x", count(stored.Count), stored.Digest)
	s.screen.say("")
	if b.total != stored || stored.Count == 0 {
		return errors.New("the feed's totals differ from the stores'")
	}
	report, err := result.Merge([]*result.Part{record}, []result.Window{{Name: "all", To: record.Plan.Seconds}})
	if err != nil {
		return err
	}
	if len(report.Check.Behind) > 0 {
		return fmt.Errorf("a consumer never got the last commits: %s", report.Check.Behind[0])
	}
	all := report.Windows[slices.IndexFunc(report.Windows, func(f result.Figures) bool { return f.Name == "all" })]
	s.screen.success("The totals are equal: nothing lost, nothing twice. The invoices can go out.")
	s.screen.success("A second consumer was checked against the writers' own records, and is exact too.")
	s.screen.say("  From commit to checkpoint took %s ms at the median, and %s ms at worst.", all.Lag.P50, all.Lag.Max)
	s.screen.heading("Now try it by hand")
	s.screen.say("bin/rangefeed up                       # a local cluster")
	s.screen.say("bin/rangefeed tail                     # in a second terminal")
	s.screen.say("bin/rangefeed kv put load/17 booked    # in a third")
	return nil
}
