package sink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A load reads a rolling snapshot, and takes only its rows. That feed's checkpoint moves on with the present, and the
// load has had the row of every key that changed up to there. So the sink may copy the changes up to there in the ordinary
// way, with commits of their own. It does that from time to time, so that its hold follows the present however long the load takes.

const (
	// A load lets the changes catch up when they are behind by one part in rollsPerHold
	// of the time for which the cluster keeps a hold, or by maxRollAge.
	rollsPerHold = 8
	maxRollAge   = 15 * time.Minute

	// rollingLoads is in Progress.Requires while there is a LoadPlace. A build that ignored that would send rows twice.
	rollingLoads = "rolling loads"
)

// A LoadPlace is how far a load's rolling snapshot has come. Its fields are those of client.Options.
type LoadPlace struct {
	// TS is that of the rows.
	TS      client.Timestamp `json:"ts"`
	From    client.Timestamp `json:"from"`
	History string           `json:"history,omitempty"`
	Resume  string           `json:"resume"`
	After   []byte           `json:"after,omitempty"`
	// Repeats is no option. It says that rows may come again, since the load has gone on across a loss of ranges.
	Repeats bool `json:"repeats,omitempty"`
}

// loadPlace returns where the first load goes on, unless an earlier release began that.
func (p Progress) loadPlace() LoadPlace {
	return *cmp.Or(p.LoadPlace, &LoadPlace{TS: p.Checkpoint, From: p.Checkpoint, History: p.History})
}

// pass moves beyond a batch, whose rows are given.
func (at *LoadPlace) pass(b client.Batch, rows []client.Change) {
	if len(rows) > 0 {
		at.After = slices.Clone(rows[len(rows)-1].Key)
	}
	if b.Progress != nil {
		at.History, at.Resume, at.After = b.History, b.Progress.Resume, nil
	}
	if c := b.Checkpoint; c != nil {
		at.From, at.History = c.TS, c.History
	}
}

// noteLoadedThrough follows a move of LoadPlace. A row counts once all lower keys have been loaded too.
func (p *Progress) noteLoadedThrough() {
	if at := p.LoadPlace; bytes.Compare(at.After, p.LoadedThrough) > 0 && client.SweptThrough(at.Resume, at.After, at.After) {
		p.LoadedThrough = at.After
	}
}

// loadsInKeyOrder reports whether an earlier release began the first load.
func (p Progress) loadsInKeyOrder() bool { return p.LoadPlace == nil && p.LoadedThrough != nil }

// LoadBegun reports whether the first load would go on from its middle.
func (p Progress) LoadBegun() bool { return p.LoadPlace != nil || p.LoadedThrough != nil }

// LoadsFromStart reports whether a load is under way whose rows are as of the sink's start.
func (p Progress) LoadsFromStart() bool { return p.Loading && p.loadPlace().TS == p.Start }

// loadHasPassed reports whether the first load will bring no row for the key of a dead letter.
func (p Progress) loadHasPassed(key []byte) bool {
	at := p.LoadPlace
	if at == nil {
		return p.LoadedThrough != nil && bytes.Compare(key, p.LoadedThrough) <= 0
	}
	cameEarly := func(l DeadLetter) bool {
		return string(l.Key) == string(key) && slices.Contains(p.Loads[0].Tables, l.Table) && l.TS >= at.TS
	}
	return client.Swept(at.Resume, at.After, key) || !p.Resending() && slices.ContainsFunc(p.Letters, cameEarly)
}

// withRequirements returns p with the names that its own fields call for in Requires.
func (p Progress) withRequirements() Progress {
	if p.Requires = except(p.Requires, []string{rollingLoads, lostRanges, withheldStrays, reloadsFeature}); p.LoadPlace != nil {
		p.Requires = append(p.Requires, rollingLoads)
	}
	if len(p.Outlived) > 0 {
		p.Requires = append(p.Requires, lostRanges)
	}
	if len(p.Withheld) > 0 {
		p.Requires = append(p.Requires, withheldStrays)
	}
	p.Requires = append(p.Requires, p.Requirements()...)
	return p
}

// mayRoll reports whether the checkpoint may move during p's first load. It must stay for a load that is to follow,
// whose rows are as of then. So it must for rows that are sent again or whose discards are repeated, which destinations match by it.
func (j *job) mayRoll(p Progress) bool {
	return len(p.Loads) == 1 && !p.Resending() && !p.loadsInKeyOrder() && !j.repeats &&
		!slices.ContainsFunc(p.Readded, p.Unanswered)
}

// loadOptions asks the feed for p's first load.
func (j *job) loadOptions(p Progress) client.Options {
	o := j.changeOptions(p)
	o.Keys = j.cfg.KeysOf(func(table string) bool { return slices.Contains(p.Loads[0].Tables, table) })
	o.Snapshot, o.Before, o.Order = true, false, client.CommitOrder
	if p.loadsInKeyOrder() {
		o.Until, o.SnapshotAfter = o.From, p.LoadedThrough
		return o
	}
	at := p.loadPlace()
	o.Rolling, o.From, o.History, o.SnapshotResume, o.SnapshotAfter = true, &at.From, at.History, at.Resume, at.After
	if !j.mayRoll(p) || o.Until != nil && *o.Until < at.From {
		o.Until = o.From
	}
	// The changes that the feed has announced bring rows, so it sends them whatever the until.
	if _, announced := client.ResumeAcross(at.Resume, client.Loss{}); o.Until != nil && *o.Until < announced {
		o.Until = &announced
	}
	return o
}

// pumpLoad moves the rows of p's first load, and between them the changes that have grown old.
func (r *runner) pumpLoad(ctx context.Context, w Writer, p Progress) (_ Progress, err error) {
	meter := &loadMeter{reporter: r.reporter, metrics: r.metrics, log: r.cfg.Log, loggedAt: time.Now()}
	defer meter.show(nil)
	for loads := len(p.Loads); ; {
		rollAge, err := r.rollAge(ctx, p)
		if err != nil {
			return p, err
		}
		reached := func(p Progress) client.Timestamp {
			return min(p.loadPlace().From, *cmp.Or(r.cfg.Until, new(p.loadPlace().From)))
		}
		due := func(p Progress) bool { return rollAge != 0 && p.Loading && reached(p).Sub(p.Checkpoint) >= rollAge }
		if due(p) {
			p, err = r.pumpChanges(ctx, w, p, new(reached(p)))
		} else {
			p, err = r.pump(ctx, w, p, stretch{Options: r.options(p), meter: meter, enough: due})
		}
		if err != nil || len(p.Loads) < loads {
			return p, err
		}
	}
}

// rollAge returns how far the changes may fall behind p's first load, or 0 if they must wait for its end.
func (r *runner) rollAge(ctx context.Context, p Progress) (time.Duration, error) {
	if !r.mayRoll(p) {
		return 0, nil
	}
	c, err := r.source.Consumer(ctx, r.cfg.Consumer())
	if err != nil && !errors.Is(err, client.ErrNoConsumer) {
		return 0, Fatal(err)
	}
	if c.HoldLeft == 0 { // Only the cluster's retention protects the checkpoint.
		return time.Second, nil
	}
	return min(max((c.Lag+c.HoldLeft)/rollsPerHold, time.Second), maxRollAge), nil
}

// A loadMeter shows how far a load is, in status, in the metrics and in the log.
type loadMeter struct {
	reporter *reporter
	metrics  *metrics
	log      *slog.Logger
	pace     client.Pace
	loggedAt time.Time
}

func (m *loadMeter) note(progress client.Progress) {
	m.pace.Note(progress)
	m.show(&client.SinkLoad{Rows: m.pace.Rows, RowsPerSecond: m.pace.RowsPerSecond(), Left: m.pace.Left()})
	if time.Since(m.loggedAt) >= loadReportInterval {
		m.loggedAt = time.Now()
		m.log.Info("loading the snapshot", "progress", m.pace.String())
	}
}

// show takes nil once no load is under way.
func (m *loadMeter) show(load *client.SinkLoad) {
	m.reporter.noteLoad(load)
	load = cmp.Or(load, &client.SinkLoad{})
	m.metrics.loadRows.Set(float64(load.Rows))
	m.metrics.loadLeft.Set(load.Left.Seconds())
}
