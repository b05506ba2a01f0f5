package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

const (
	overloadRecoverySeconds            = 15
	transfersPerSecond                 = 200
	stallSeconds, stallRecoverySeconds = 3, 17

	factRefusalSaid = "generators that were refused with"
	factNoReason    = "transactions that were refused without a reason"
	factSaturated   = "seconds in which a generator was saturated, and added to the latency"
	factTransfers   = "leader transfers:"
	factBehind      = "lines in capture's logs that say it is behind"
)

// A surge is a window in which the whole load is a multiple of the peak rate.
type surge struct {
	result.Window
	times, rate int
	busyPause   time.Duration // Zero is the stock client's back-off.
}

var surgeKinds = []surge{
	{Window: result.Window{Name: "2x-backoff"}, times: 2},
	{Window: result.Window{Name: "3x-backoff"}, times: 3},
	{Window: result.Window{Name: "2x-2ms"}, times: 2, busyPause: 2 * time.Millisecond},
	{Window: result.Window{Name: "3x-2ms"}, times: 3, busyPause: 2 * time.Millisecond},
}

func overloads(during deed) []act {
	var acts []act
	for _, kind := range surgeKinds {
		acts = append(acts, act{kind.Name, mainWindow, during})
	}
	return inTurn(overloadRecoverySeconds, acts...)
}

// stallsUnderLoad freeze one store, and then all, for long enough that a backlog of seconds forms.
var stallsUnderLoad = inTurn(stallRecoverySeconds, act{"stall-one", stallSeconds, freeze(firstStore)}, act{"stall-all", stallSeconds, freeze(allStores)})

func allStores(c *cluster.Cluster, _ *client.ClusterStatus) []*cluster.Node { return c.Stores }

// freeze silences some nodes for the length of its window.
func freeze(v victim) deed {
	return func(st *stage, ctx context.Context) error {
		lasting, cancel := st.untilGivingUp(ctx) // Under overload, control's status may take longer than the window.
		defer cancel()
		if err := silence(v)(st, lasting); err != nil {
			return err
		}
		<-ctx.Done()
		return st.wake(ctx)
	}
}

func planSurges(st *stage) error {
	if 2*st.cfg.Peak <= st.cfg.Rate {
		return errors.New("twice --peak must be above --rate, which is the load between the overloads")
	}
	for _, w := range st.windows {
		for _, kind := range surgeKinds {
			if kind.Name != w.Name {
				continue
			}
			if st.cfg.Stock && kind.busyPause > 0 {
				return errors.New("the stock client always backs off; add --only 2x-backoff,3x-backoff, or leave out --stock")
			}
			kind.Window, kind.rate = w, kind.times*st.cfg.Peak
			st.plannedSurges = append(st.plannedSurges, kind)
		}
	}
	return nil
}

// joinSurge makes a transaction that is due during a surge behave as that surge's
// clients do. None tries for its locks past the surge's end. Otherwise the overload
// would have no end from which to time the recovery.
func (s *Session) joinSurge(t *lean.Txn, due time.Duration) {
	for _, g := range s.surges {
		if due >= seconds(g.From) && due < seconds(g.To) {
			t.BusyPause, t.Deadline = g.busyPause, s.zero.Add(min(due+retryPatience, seconds(g.To)))
		}
	}
}

// generatorsOf returns how many generators it takes, beside the plan's, to offer a surge.
// A refused transaction is sent several times, so each generator can offer fewer than usual.
func (st *stage) generatorsOf(g surge) int {
	const each = ratePerGenerator / 6
	return (g.rate - st.cfg.Rate + each - 1) / each
}

func (st *stage) surgeGenerators() (n int) {
	for _, g := range st.surges {
		n = max(n, st.generatorsOf(g))
	}
	return n
}

// generateSurges offers one generator's share of what the surges add to the plan's traffic.
func (st *stage) generateSurges(ctx context.Context, i int) error {
	return st.offerSurges(ctx, st.plan.Generators+i, st.cfg.Writing, func(g surge) float64 {
		if i >= st.generatorsOf(g) {
			return 0
		}
		return 1 / float64(st.generatorsOf(g))
	})
}

// PlanSurge has the whole load rise to rate in a window. It must be called before any generator starts.
func (s *Session) PlanSurge(w result.Window, rate int, busyPause time.Duration) {
	s.surges = append(s.surges, surge{Window: w, rate: rate, busyPause: busyPause})
}

// GenerateSurges offers the share of the planned surges that falls to one of the plan's generators.
func (s *Session) GenerateSurges(ctx context.Context, index int, how Writing) error {
	return s.offerSurges(ctx, s.plan.Generators+index, how, func(surge) float64 { return 1 / float64(s.plan.Generators) })
}

func (s *Session) offerSurges(ctx context.Context, index int, how Writing, share func(surge) float64) error {
	w, err := s.newWriter(ctx, index, how)
	if err != nil {
		return err
	}
	defer w.finish(ctx)
	for _, g := range s.surges {
		traffic := s.plan.Traffic
		traffic.Rate = g.rate
		if own := share(g) * float64(g.rate-s.plan.Rate); own > 0 {
			w.generate(ctx, workload.NewPartialSource(traffic, s.seed()+uint64(g.From), index, own), g.Window)
		}
	}
	return ctx.Err()
}

// transferLeaders passes the leadership of random ranges to a follower, at a fixed rate.
func (st *stage) transferLeaders(ctx context.Context) error {
	var (
		wg           sync.WaitGroup
		slots        = make(chan struct{}, maxAdminCalls)
		asked, ended = 0, atomic.Int64{}
	)
	keys := append(workload.Boundaries(st.cfg.Ranges), []byte(workload.Bids))
	every(ctx, time.Second/transfersPerSecond, func(int) {
		asked++
		select {
		case slots <- struct{}{}:
		default:
			return
		}
		wg.Go(func() {
			defer func() { <-slots }()
			_, err := st.admin.Transfer(ctx, keys[rand.IntN(len(keys))], 0)
			if err == nil {
				ended.Add(1)
			}
		})
	})
	wg.Wait()
	st.note(factTransfers+" due", float64(asked))
	st.note(factTransfers+" made", float64(ended.Load()))
	return nil
}

func (st *stage) noteCaptureLogs(context.Context) error {
	if st.cluster == nil {
		return nil
	}
	for _, n := range st.cluster.Captures {
		log, err := os.ReadFile(n.Log)
		if err != nil {
			return err
		}
		lines := 0
		for line := range bytes.Lines(log) {
			if bytes.Contains(line, []byte("behind")) {
				lines++
			}
		}
		st.note(factBehind, float64(lines))
	}
	return nil
}

func showsRefusals(s client.StoreStatus) bool { return s.Refusals != nil }

func summarizeOverload(st *stage, s *summary) {
	perSecond := func(title string, n func(result.Figures) int) column {
		return column{title, func(w result.Figures) string { return whole(float64(n(w)) / float64(w.To-w.From)) }}
	}
	s.table(
		column{"/peak", func(w result.Figures) string { return ratio(w.CommittedRate, float64(st.cfg.Peak)) }},
		perSecond("started/s", func(w result.Figures) int { return w.Offered - w.Shed }),
		perSecond("refusals/s", func(w result.Figures) int { return w.Refusals }),
		storeMemory, storeCounter("scans", "rangefeed_store_catchup_scans_total"),
	)
	var shed, late int
	var benchCores, benchMiB float64
	refused := map[string]float64{}
	for _, w := range s.Windows {
		shed, late, benchMiB = shed+w.Shed, late+w.Late, max(benchMiB, w.Roles["bench"].MiB)
		benchCores = max(benchCores, w.Roles["bench"].Cores)
		for name, rise := range w.Roles["store"].Counters {
			if strings.Contains(name, "refus") {
				refused[strings.TrimPrefix(name, "rangefeed_store_")] += rise
			}
		}
	}
	s.line("Peak %d/s. Generators: %d shed, %d late, %.0f s saturated, %.1f cores, %.0f MiB.",
		st.cfg.Peak, shed, late, s.fact(factSaturated), benchCores, benchMiB)
	counters := []string{}
	for _, name := range slices.Sorted(maps.Keys(refused)) {
		counters = append(counters, fmt.Sprintf("%s %.0f", name, refused[name]))
	}
	s.line("Refusals in the metrics: %v. Capture logged \"behind\": %.0f.", counters, s.fact(factBehind))
	summarizeStatus(st, s, "showed refusals")
	i := slices.IndexFunc(s.Facts, func(f result.Fact) bool { return strings.HasPrefix(f.Name, factRefusalSaid) })
	if i >= 0 {
		s.line("One refusal said%s.", strings.TrimPrefix(s.Facts[i].Name, factRefusalSaid))
	}
	s.facts(factNoReason)
	s.facts(factTransfers)
}
