package clients

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// probeLife is how long a resume that races the horizon reads on.
	probeLife = time.Second
	// sweepTime lets the stores delete what a new horizon allows.
	sweepTime   = 2 * time.Second
	firstRanges = 24
)

// Reshapings are the names under which changes to ranges are recorded.
var Reshapings = []string{"split", "merge", "move", "transfer"}

// Collection is the name under which a forced garbage collection is recorded.
const Collection = "collect"

// spread gives every store ranges to lead before the first fault.
func (w *Workload) spread(ctx context.Context, dice *rand.Rand) error {
	var keys [][]byte
	for range firstRanges {
		keys = append(keys, []byte(w.keys.boundary(dice)))
	}
	return w.ask(ctx, pick(dice, w.cfg.Control...), "/v1/ranges/split", map[string]any{"keys_base64": keys, "scatter": true}, nil)
}

func (w *Workload) reshape(ctx context.Context, dice *rand.Rand) {
	w.reshapeBy(ctx, dice, pick(dice, Reshapings...))
}

func (w *Workload) reshapeBy(ctx context.Context, dice *rand.Rand, verb string) {
	began, key := time.Now(), w.keys.boundary(dice)
	body := map[string]any{"key_base64": []byte(key)}
	if verb == "split" {
		body = map[string]any{"keys_base64": asBytes([]string{key, w.keys.boundary(dice)}), "scatter": oneIn(dice, 2)}
	}
	if w.ask(ctx, pick(dice, w.cfg.Control...), "/v1/ranges/"+verb, body, nil) == nil {
		w.Note(verb, history.Key(key).String(), time.Since(began))
	}
}

// status records the horizon that a control node shows, and fails unless it is ready.
func (w *Workload) status(ctx context.Context, node string) error {
	var s struct {
		Ready           bool
		Now, Horizon    history.TS `json:",string"`
		Leaderless      int
		UnderReplicated int `json:"under_replicated"`
	}
	call := w.Now()
	if err := w.ask(ctx, node, "/v1/status", nil, &s); err != nil {
		return err
	}
	shown := history.Horizon{Interval: w.Since(call), Node: node, TS: s.Horizon, Now: s.Now}
	w.Update(func(h *history.History) { h.Horizons = append(h.Horizons, shown) })
	if w.horizon.Store(uint64(s.Horizon)); !s.Ready {
		return fmt.Errorf("%s finds %d ranges without a leader and %d short of a replica", node, s.Leaderless, s.UnderReplicated)
	}
	return nil
}

func (w *Workload) watchHorizon(ctx context.Context, dice *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = w.status(ctx, pick(dice, w.cfg.Control...))
}

// holdHistory advances the one named consumer.
func (w *Workload) holdHistory(ctx context.Context, dice *rand.Rand) {
	_ = w.ack(ctx, dice, w.collectable())
}

func (w *Workload) ack(ctx context.Context, dice *rand.Rand, ts history.TS) error {
	call, name := w.Now(), w.anchorName()
	err := w.ask(ctx, pick(dice, w.cfg.Capture...), "/v1/consumers/"+name+"/ack", map[string]any{"ts": fmt.Sprint(ts)}, nil)
	ack := history.Ack{Interval: w.Since(call), Consumer: name, TS: ts, OK: err == nil}
	w.Update(func(h *history.History) { h.Acks = append(h.Acks, ack) })
	return err
}

// collect raises the horizon to a recent commit. Consumers resume just below, at
// and just above it, while it rises, once it has, and once the garbage is gone.
func (w *Workload) collect(ctx context.Context, dice *rand.Rand) {
	horizon, force := w.nearCommit(dice, w.collectable()), !oneIn(dice, 8)
	if spared := w.spared.Load(); spared != nil {
		if horizon = min(horizon, *spared); horizon == 0 {
			return
		}
	}
	var racers sync.WaitGroup
	defer racers.Wait()
	race := func() {
		for from := horizon - 1; from <= min(horizon+1, w.anchored()); from++ {
			c := &consumer{w: w, dice: w.dice(), name: "racer", Request: history.Request{
				Filter: history.Filter{Span: w.keys.all()}, Resume: from, Before: oneIn(dice, 2), Snapshot: oneIn(dice, 2)}}
			racers.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, probeLife)
				defer cancel()
				sleep.For(ctx, upTo(c.dice, 10*time.Millisecond))
				c.follow(ctx)
			})
		}
	}
	race()
	call := w.Now()
	err := w.ask(ctx, pick(dice, w.cfg.Control...), "/v1/gc", map[string]any{"horizon": fmt.Sprint(horizon), "force": force}, nil)
	record := history.Collection{Interval: w.Since(call), Horizon: horizon, Force: force, OK: err == nil, Refused: errors.Is(err, errConflict)}
	w.Update(func(h *history.History) { h.Collections = append(h.Collections, record) })
	if err == nil {
		w.Note(Collection, fmt.Sprint(horizon), record.Return-call)
		race()
		sleep.For(ctx, sweepTime)
		race()
		_ = w.audit(ctx, dice, history.Filter{Span: w.keys.all()}, horizon-history.TS(dice.IntN(2)), w.anchored())
	}
}

func (w *Workload) auditSome(ctx context.Context, dice *rand.Rand) {
	a, b := w.nearCommit(dice, w.anchored()), w.nearCommit(dice, w.anchored())
	_ = w.audit(ctx, dice, w.keys.filter(dice), min(a, b), max(a, b))
}

func (w *Workload) audit(ctx context.Context, dice *rand.Rand, f history.Filter, from, until history.TS) error {
	var reply struct {
		Count  uint64
		Digest string
	}
	call, query := w.Now(), feedQuery(history.Request{Filter: f, Resume: from, Until: until})
	err := w.ask(ctx, pick(dice, w.cfg.Control...), "/v1/audit?"+query.Encode(), nil, &reply)
	tooOld, _ := errors.AsType[tooOldError](err)
	if err != nil && tooOld.horizon == 0 {
		return err
	}
	digest, malformed := strconv.ParseUint(reply.Digest, 16, 64)
	if err == nil && malformed != nil {
		w.Expect("an audit has a digest", errors.New("got "+reply.Digest))
	}
	audit := history.Audit{Interval: w.Since(call), Filter: f, From: from, Until: until,
		Count: reply.Count, Digest: digest, Horizon: tooOld.horizon}
	w.Update(func(h *history.History) { h.Audits = append(h.Audits, audit) })
	return err
}
