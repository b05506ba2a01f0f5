package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const examplePlan = "--control $CONTROL --start $START --duration 5m --rate 250000 --generators 32"

// draftInterval is how much of its record a generator loses if it is killed.
const draftInterval = 10 * time.Second

func init() {
	for _, verb := range []func() *cobra.Command{newBenchPrepare, newBenchLoad, newBenchConsume, newBenchWatch, newBenchGather, newBenchMerge, newBenchPlot} {
		registerUnder("bench", verb)
	}
}

func newBenchPrepare() *cobra.Command {
	cmd := &cobra.Command{
		Use: "prepare", Short: "Wait for a cluster, then split and scatter the traffic's keys",
		Example: "  rangefeed bench prepare --control $CONTROL --stores 400 --ranges 150000",
	}
	control, certs := controlFlag(cmd), certsFlag(cmd)
	stores := cmd.Flags().Int("stores", 3, "stores to wait for")
	ranges := cmd.Flags().Int("ranges", 3000, "ranges to make")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *ranges < 1 {
			return usageErrorf("--ranges must be above 0")
		}
		took, err := bench.Prepare(cmd.Context(), bench.Target{Control: *control, Certs: *certs}, *stores, *ranges, cmd.ErrOrStderr())
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "split and scattered to %d ranges in %.1f s\n", *ranges, took.Seconds())
		}
		return err
	}
	return cmd
}

// partFlags are the flags of every process of a run on many machines.
type partFlags struct {
	target bench.Target
	plan   result.Plan
	out    string
	giveUp time.Duration
	setUp  []func(*bench.Session) // Before the jobs.
}

func newPartFlags(cmd *cobra.Command) *partFlags {
	p := &partFlags{plan: result.Plan{Seconds: 60, MaxSamples: result.FileSamples}}
	f := cmd.Flags()
	f.Var((*addressList)(&p.target.Control), "control", "addresses of the control nodes (required)")
	f.StringVar(&p.target.Certs, "certs", "", "`DIR` with an admin's certificate, for a cluster that uses TLS")
	f.Func("start", "`TIME` at which the run starts, by the oracle's clock: Unix seconds or RFC 3339 (required)", func(text string) (err error) {
		if unix, err := strconv.ParseInt(text, 10, 64); err == nil {
			p.plan.Start = time.Unix(unix, 0).UTC()
			return nil
		}
		p.plan.Start, err = time.Parse(time.RFC3339, text)
		return err
	})
	f.Var((*wholeSeconds)(&p.plan.Seconds), "duration", "length of the run")
	f.IntVar(&p.plan.Rate, "rate", 20_000, "commits that all generators together offer each second")
	f.BoolVar(&p.plan.Scattered, "scattered", false, "the traffic is of 5 to 64 ranges per transaction")
	f.BoolVar(&p.plan.Reads, "reads", false, "each transaction reads its keys before it writes them")
	f.BoolVar(&p.plan.Wide, "wide", false, "the traffic is of 100 small values per transaction")
	f.IntVar(&p.plan.Generators, "generators", 1, "how many generators there are")
	f.DurationVar(&p.giveUp, "give-up", bench.DefaultPatience, "how long after the end to wait for a frozen cluster, before writing what there is")
	f.StringVar(&p.out, "out", "", "`FILE` for this process's result (required)")
	require(cmd, "control", "start", "out")
	return p
}

type partJob func(*bench.Session, context.Context) error

// play joins the run, does the jobs side by side, and writes the result.
func (p *partFlags) play(cmd *cobra.Command, jobs ...partJob) error {
	if p.plan.Rate < 1 || p.plan.Seconds < 1 || p.plan.Generators < 1 || p.giveUp <= 0 {
		return usageErrorf("--rate, --duration, --generators and --give-up must be above 0")
	}
	debug.SetGCPercent(benchGCPercent)
	s, err := bench.Join(cmd.Context(), p.target, p.plan)
	if err != nil {
		return err
	}
	if err := s.Draft().Save(p.out); err != nil { // A bad path should not show only after the run.
		s.Finish()
		return err
	}
	s.GiveUpAfter(p.giveUp)
	for _, do := range p.setUp {
		do(s)
	}
	group, ctx := errgroup.WithContext(cmd.Context())
	group.Go(func() error { s.WatchSelf(ctx, "bench "+cmd.Name()); return nil })
	group.Go(func() error { s.ShowProgress(ctx, cmd.ErrOrStderr()); return nil })
	for _, job := range jobs {
		group.Go(func() error { return job(s, ctx) })
	}
	var drafts errgroup.Group // They end with the jobs, which cancel ctx.
	drafts.Go(func() error {
		for sleep.For(ctx, draftInterval) {
			if err := s.Draft().Save(p.out); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(group.Wait(), drafts.Wait(), s.Finish().Save(p.out))
}

// parseWindow reads FROM-TO, both counted from the start of the run.
func parseWindow(name, text string) (result.Window, error) {
	from, to, _ := strings.Cut(text, "-")
	w := result.Window{Name: name}
	if errors.Join((*wholeSeconds)(&w.From).Set(from), (*wholeSeconds)(&w.To).Set(to)) != nil || w.From >= w.To {
		return w, fmt.Errorf("%q is not a window such as 30s-90s", text)
	}
	return w, nil
}

func newBenchLoad() *cobra.Command {
	cmd := &cobra.Command{
		Use: "load", Short: "Be one load generator of a run on many machines",
		Example: "  rangefeed bench load " + examplePlan + " --index 0 --locks 60s-120s --out load0.gz",
	}
	p := newPartFlags(cmd)
	index := cmd.Flags().Int("index", 0, "which generator this is, from 0")
	how := bench.Writing{Linger: time.Millisecond}
	writingFlags(cmd.Flags(), &how)
	jobs := []partJob{func(s *bench.Session, ctx context.Context) error { return s.Generate(ctx, *index, how) }}
	last := 0
	mischief := func(name, usage string, do partJob) {
		cmd.Flags().Func(name, usage, func(text string) error {
			w, err := parseWindow(name, text)
			last = max(last, w.To)
			jobs = append(jobs, func(s *bench.Session, ctx context.Context) error {
				return s.During(ctx, w, func(ctx context.Context) error { return do(s, ctx) })
			})
			return err
		})
		repeatable(cmd, name)
	}
	mischief("locks", "also make long and orphaned locks during `FROM-TO`; give it to one generator, and repeat it for more windows", (*bench.Session).Locks)
	mischief("splits", "also make 5,000 splits a minute during `FROM-TO`; give it to one generator, and repeat it for more windows", (*bench.Session).Storm)
	cmd.Flags().Func("surge", "raise the whole load to a rate for a time, as `FROM-TO=RATE`; give it to every generator, and repeat it for later windows", func(text string) error {
		times, rateText, _ := strings.Cut(text, "=")
		w, err := parseWindow("surge", times)
		rate, rateErr := strconv.Atoi(rateText)
		if p.setUp == nil {
			jobs = append(jobs, func(s *bench.Session, ctx context.Context) error { return s.GenerateSurges(ctx, *index, how) })
		}
		last, p.setUp = max(last, w.To), append(p.setUp, func(s *bench.Session) { s.PlanSurge(w, rate, how.BusyPause) })
		return errors.Join(err, rateErr)
	})
	repeatable(cmd, "surge")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := checkWriting(how); err != nil {
			return err
		}
		if *index < 0 || *index >= p.plan.Generators || last > p.plan.Seconds {
			return usageErrorf("--index must be below --generators, and every window within --duration")
		}
		return p.play(cmd, jobs...)
	}
	return cmd
}

func newBenchConsume() *cobra.Command {
	cmd := &cobra.Command{
		Use: "consume", Short: "Be one consumer of a run on many machines",
		Example: "  rangefeed bench consume " + examplePlan + " --name billing --out billing.gz",
	}
	p := newPartFlags(cmd)
	var c bench.Consumer
	f := cmd.Flags()
	f.Var((*addressList)(&p.target.Capture), "capture", "addresses of capture nodes (default: those that control knows)")
	f.StringVar(&c.Name, "name", "billing", "the consumer's `NAME` in the figures")
	f.IntVar(&c.Prefer, "prefer", 0, "try the capture nodes from this index on, so that consumers spread over replicas")
	f.BoolVar(&c.KeyOrder, "key-order", false, "read with order=key")
	f.Var(&c.Hedge, "hedge", hedgeUsage)
	f.Func("partition", "read only `I/N` of the keys; other processes of the same --name read the rest", func(text string) (err error) {
		c.Partition, err = client.ParsePartition(text)
		return err
	})
	f.Func("stall", "read nothing during `FROM-TO`", func(text string) (err error) {
		c.Stall, err = parseWindow("stall", text)
		return err
	})
	grace := f.Duration("grace", 15*time.Second, "how long past the end to read on, for the generators' last commits")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if c.Prefer < 0 {
			return usageErrorf("--prefer cannot be negative")
		}
		return p.play(cmd, func(s *bench.Session, ctx context.Context) error {
			s.EndFeedsAfter(*grace)
			return s.Consume(ctx, c)
		})
	}
	return cmd
}

func newBenchWatch() *cobra.Command {
	cmd := &cobra.Command{
		Use: "watch", Short: "Record every node's CPU, memory and counters during a run on many machines",
		Example: "  rangefeed bench watch " + examplePlan + " --out nodes.gz",
	}
	p := newPartFlags(cmd)
	every := wholeSeconds(5)
	cmd.Flags().Var(&every, "every", "time between readings")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if every < 1 {
			return usageErrorf("--every must be above 0")
		}
		return p.play(cmd, func(s *bench.Session, ctx context.Context) error { return s.WatchNodes(ctx, int(every)) })
	}
	return cmd
}

func newBenchGather() *cobra.Command {
	cmd := &cobra.Command{
		Use: "gather", Short: "Receive the result files of a run on many machines, until stopped",
		Long: `Gather saves what is PUT to /results/NAME under DIR/results, and answers GET /start
with the file DIR/start. It asks nobody for a certificate, so keep it on a private network.`,
		Example: "  rangefeed bench gather --listen 10.0.0.9:7700 --dir run",
	}
	listen := cmd.Flags().String("listen", "", "`HOST:PORT` to serve on (required)")
	dir := cmd.Flags().String("dir", "", "`DIR` for the files (required)")
	require(cmd, "listen", "dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		handler, err := bench.Gatherer(*dir)
		if err != nil {
			return err
		}
		server := &http.Server{Addr: *listen, Handler: handler, ReadTimeout: time.Minute}
		defer context.AfterFunc(cmd.Context(), func() { _ = server.Close() })()
		if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return cmd
}

func newBenchMerge() *cobra.Command {
	cmd := &cobra.Command{
		Use: "merge FILE...", Short: "Check the results of a run on many machines, and print its figures", Args: cobra.MinimumNArgs(1),
		Example: "  rangefeed bench merge --window steady=10s-60s --window 'rack silent=180s-210s' *.gz",
	}
	var windows []result.Window
	cmd.Flags().Func("window", "report on `NAME=FROM-TO`, besides the windows of --locks and --splits; may be repeated", func(text string) error {
		name, times, _ := strings.Cut(text, "=")
		w, err := parseWindow(name, times)
		windows = append(windows, w)
		return err
	})
	repeatable(cmd, "window")
	asJSON := jsonFlag(cmd)
	svg := cmd.Flags().String("plot", "", "also draw lag over time into this SVG `FILE`")
	about := cmd.Flags().String("cluster", "", "`TEXT` that describes the cluster, for the report and the plot")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		var parts []*result.Part
		for _, name := range files {
			f, err := os.Open(name)
			if err != nil {
				return err
			}
			part, err := result.ReadPart(f)
			if err := errors.Join(err, f.Close()); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			parts = append(parts, part)
		}
		report, err := result.Merge(parts, windows)
		if err != nil {
			return err
		}
		report.Cluster = *about
		return printReport(cmd, report, *asJSON, *svg)
	}
	return cmd
}

func newBenchPlot() *cobra.Command {
	return &cobra.Command{
		Use: "plot FILE", Short: "Draw lag over time as SVG, from the output of --json", Args: cobra.ExactArgs(1),
		Example: "  rangefeed bench plot run.json > lag.svg",
		RunE: func(cmd *cobra.Command, args []string) error {
			data, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			var report result.Report
			if err := json.Unmarshal(data, &report); err != nil || len(report.Timeline) == 0 {
				return errors.Join(fmt.Errorf("%s is not the output of `rangefeed bench --json`", args[0]), err)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), report.SVG())
			return err
		},
	}
}
