package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	fillSeconds = 30

	factChecked  = "previous values checked:"
	factReplayed = "replay with previous values, in times the live rate:"

	sentValues = "rangefeed_store_previous_values_total"
)

var fill = act{result.WarmUp, fillSeconds, (*stage).FillRows}

// The consumers ask for previous values in all windows but the first two and the
// last. The mean of the second and the last is the run without them, since a
// store's work for each commit drifts as its data grows.
var (
	previousInCalm = []act{fill, {before.window, 20, nothing}, {"previous", mainWindow, nothing}, {after.window, 20, nothing}}

	previousInFaults = []act{
		fill, before, {"storm", mainWindow, (*stage).Storm}, {"transfers", mainWindow, (*stage).transferLeaders},
		{"capture killed", mainWindow, (*stage).crashCapture}, {"store killed", mainWindow, (*stage).crashStore}, after,
	}
)

func updates(rate, seconds int) func(*Config) {
	return func(c *Config) { c.Traffic, c.Seconds = workload.Traffic{Rate: rate, Updates: true}, seconds }
}

func askForPrevious(st *stage) error {
	if len(st.consumers) == 0 || st.cfg.Wide || st.cfg.Scattered || st.cfg.Hottest > 0 {
		return errors.New("this scenario needs a consumer, and has its own keys: leave out --wide and --hottest")
	}
	for i := range st.consumers {
		st.consumers[i].Previous = st.previousWindow()
	}
	return nil
}

func (st *stage) previousWindow() result.Window {
	return result.Window{From: st.windows[1].To, To: st.windows[len(st.windows)-1].From}
}

// FillRows gives a value to every key of traffic with Updates, beside that traffic.
// It goes at an even pace, and ends a little before ctx's deadline.
func (s *Session) FillRows(ctx context.Context) error {
	end, _ := ctx.Deadline()
	began, perKey := time.Now(), time.Until(end)*5/6/time.Duration(max(s.plan.Rows(), 1))
	return s.meddle(ctx, func(m *meddler) {
		written := 0
		for t := range workload.NewSource(s.plan.Traffic, s.seed(), -1, 1).Fill() {
			sleep.For(ctx, time.Until(began.Add(time.Duration(written)*perKey)))
			written += len(t.Writes)
			m.submit(t)
		}
	})
}

// crashCapture kills the node that the first consumer reads from, and starts it again. Then
// it does the same to the next, so that consumers return to a node that has been killed.
func (st *stage) crashCapture(ctx context.Context) error {
	end, _ := ctx.Deadline()
	pause := time.Until(end) / time.Duration(2*len(st.cluster.Captures))
	for _, n := range st.cluster.Captures {
		n.Kill()
		sleep.For(ctx, pause)
		if err := n.Start(); err != nil {
			return err
		}
		sleep.For(ctx, pause)
	}
	return nil
}

// timestampAt returns the timestamp of a second of the run.
func (s *Session) timestampAt(second int) timestamp.TS {
	return timestamp.At(s.plan.Start.Add(seconds(second)))
}

// A valueCheck checks every previous value of one reader.
type valueCheck struct {
	values            result.Values
	checked, existing int
	oldRows           bool // Keys may have values from before the run, and none is deleted.
}

func (s *Session) newValueCheck() *valueCheck {
	return &valueCheck{values: result.Values{}, oldRows: s.plan.Old.Count() > 0}
}

func (v *valueCheck) take(c client.Change, asked bool) error {
	if asked {
		if v.oldRows && !v.values.Has(c.Key) {
			old := workload.OldValue(c.Key)
			v.values.Enter(c.Key, old, old == nil)
		}
		if err := v.values.Check(c.TS, c.Key, c.Before); err != nil {
			return err
		}
		v.checked++
		if c.Before != nil {
			v.existing++
		}
	}
	v.values.Enter(c.Key, c.Value, c.Delete)
	return nil
}

func (s *Session) noteChecked(v *valueCheck) {
	s.note(factChecked+" in all", float64(v.checked))
	s.note(factChecked+" of keys that existed", float64(v.existing))
}

// replayPrevious reads the run again with previous values: first a window in which
// nobody asked for them, and then the ones in which the consumers did.
func (st *stage) replayPrevious(ctx context.Context) error {
	feeds, err := st.feedClient(ctx, Consumer{})
	if err != nil {
		return err
	}
	defer feeds.Close()
	check, from := st.newValueCheck(), st.from
	defer st.noteChecked(check)
	for _, w := range []result.Window{{To: st.windows[0].To}, {Name: "never asked for", To: st.windows[1].To}, {Name: "asked for live", To: st.previousWindow().To}} {
		until, began := st.timestampAt(w.To), time.Now()
		if err := replayChecked(ctx, feeds, client.Options{From: &from, Until: &until, Before: w.Name != ""}, check); err != nil {
			return err
		}
		if w.Name != "" {
			st.note(factReplayed+" "+w.Name, until.Sub(from).Seconds()/time.Since(began).Seconds())
		}
		from = until
	}
	return nil
}

func replayChecked(ctx context.Context, feeds *client.Client, o client.Options, check *valueCheck) error {
	r, err := feeds.Read(ctx, o)
	if err != nil {
		return err
	}
	defer r.Close()
	for batch, err := range r.Batches(ctx) {
		if err != nil {
			return fmt.Errorf("replay: %w", err)
		}
		for c := range batch.All() {
			if err := check.take(c, o.Before); err != nil {
				return &result.BrokenError{Consumer: "replay", Reason: err.Error()}
			}
		}
		batch.Release()
	}
	return nil
}

func summarizePrevious(_ *stage, s *summary) {
	s.table(cores("store"), cores("capture"), storeCounter("sent", sentValues))
	if i := slices.IndexFunc(s.Windows, func(w result.Figures) bool { return w.Name == "previous" }); i >= 0 {
		with, last := s.Windows[i], s.Windows[i+1]
		s.line("With previous values, against the mean of the windows without: p99 lag %s, stores' CPU %s.",
			ratio(with.Lag.P99, (s.before.Lag.P99+last.Lag.P99)/2), ratio(with.Roles["store"].Cores, (s.before.Roles["store"].Cores+last.Roles["store"].Cores)/2))
	}
	s.facts(factChecked)
	s.facts(factReplayed)
}
