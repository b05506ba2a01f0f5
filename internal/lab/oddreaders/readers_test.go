//go:build integration

package oddreaders

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	reconnectPause = 30 * time.Millisecond
	// A reader that is still being sent something slowDrain after the faults have healed may stop there.
	slowDrain = 25 * time.Second
)

// A request is what one reader asks for.
type request struct {
	protocol                   string
	from, until                timestamp.TS
	keys                       client.Keys
	keyOrder, before, snapshot bool
}

func (q request) String() string {
	return fmt.Sprintf("%s from=%s until=%s start=%q end=%q prefixes=%q partition=%v keyOrder=%t before=%t snapshot=%t",
		q.protocol, q.from, q.until, q.keys.Start, q.keys.End, q.keys.Prefixes, q.keys.Partition, q.keyOrder, q.before, q.snapshot)
}

func (q request) has(key string) bool {
	switch k := q.keys; {
	case !k.Partition.Contains([]byte(key)):
		return false
	case len(k.Prefixes) > 0:
		return slices.ContainsFunc(k.Prefixes, func(p []byte) bool { return strings.HasPrefix(key, string(p)) })
	default:
		return key >= string(k.Start) && (len(k.End) == 0 || key < string(k.End))
	}
}

func (w *world) randomRequest(r *rand.Rand) request {
	q := request{
		protocol: pick(r, "grpc", "grpc", "grpc", "http", "client", "client"),
		from:     w.randomFrom(r), until: timestamp.Max,
		keyOrder: r.IntN(3) == 0, before: r.IntN(2) == 0, snapshot: r.IntN(8) == 0,
	}
	if r.IntN(3) > 0 {
		q.until = q.from.Add(upTo(r, 25*time.Second)) + timestamp.TS(r.IntN(3))
	}
	switch r.IntN(6) {
	case 0:
		q.keys.Prefixes = [][]byte{[]byte("a"), []byte("b"), []byte("\xff")}
	case 1:
		for range 1 + r.IntN(4) {
			key := randomKey(r)
			q.keys.Prefixes = append(q.keys.Prefixes, []byte(key[:min(len(key), 1+r.IntN(2))]))
		}
	case 2:
		if a, b := randomKey(r), randomKey(r); a != b && len(a)+len(b) < 100 {
			q.keys.Start, q.keys.End = []byte(min(a, b)), []byte(max(a, b))
		}
	}
	if r.IntN(3) == 0 {
		of := pick[uint32](r, 2, 3, 4, 6, 64)
		q.keys.Partition = change.Partition{Index: r.Uint32N(of), Of: of}
	}
	return q
}

// randomFrom is the present, the horizon, some time between, or at or just below a commit.
func (w *world) randomFrom(r *rand.Rand) timestamp.TS {
	floor := timestamp.TS(w.floor.Load())
	now := max(timestamp.TS(w.latest.Load()), floor)
	switch r.IntN(5) {
	case 0:
		return floor
	case 1, 2:
		return floor + timestamp.TS(r.Uint64N(uint64(now-floor)+1))
	case 3:
		w.mu.Lock()
		defer w.mu.Unlock()
		if recent := w.txns[max(len(w.txns)-2000, 0):]; len(recent) > 0 {
			return max(floor, pick(r, recent...).ts-timestamp.TS(r.IntN(2)))
		}
	}
	return now
}

// An ending says why a reader stopped.
type ending string

const (
	atUntil  ending = "at its until"
	caughtUp ending = "caught up"
	gaveUp   ending = "gave up"
	tooOld   ending = "too old"
	failed   ending = "failed"
)

// An event is something that a reader was sent. A connection's start has only its kind.
type event struct {
	kind string
	version
	sum change.Sum
}

// A lineage is one request's successive connections, each resumed as docs/api.md says.
type lineage struct {
	request
	world    *world
	rand     *rand.Rand
	maxStall time.Duration

	events  []event
	ending  ending
	horizon timestamp.TS // If it ended as tooOld.
	err     error        // If it failed.

	// Where to resume.
	checkpoint timestamp.TS
	history    string
	inSnapshot bool
	after      []byte // The last row, while it is in its snapshot.

	drainingSince time.Time
}

// read makes one request after another, until the writers have stopped.
func (w *world) read(ctx context.Context, r *rand.Rand) {
	for ctx.Err() == nil && w.final.Load() == 0 {
		q := w.randomRequest(r)
		l := &lineage{request: q, world: w, rand: r, checkpoint: q.from, inSnapshot: q.snapshot}
		l.maxStall = pick(r, 0, time.Second, 5*time.Second, 20*time.Second)
		connect := map[string]func(context.Context) error{"grpc": l.overGRPC, "http": l.overHTTP, "client": l.throughClient}[q.protocol]
		for l.ending == "" {
			if err := connect(ctx); l.ending == "" && ctx.Err() != nil {
				l.fail(errors.Join(fmt.Errorf("it hung at %s", l.checkpoint), err))
			}
			time.Sleep(reconnectPause)
		}
		w.mu.Lock()
		w.lineages = append(w.lineages, l)
		w.mu.Unlock()
	}
}

func (l *lineage) fail(err error) { l.ending, l.err = failed, err }

func (l *lineage) connected() { l.events = append(l.events, event{kind: "start"}) }

func (l *lineage) receive(b client.Batch) {
	if b.History != "" {
		l.history = b.History
	}
	for r := range b.Rows.Records() {
		l.events, l.after = append(l.events, event{kind: "row", version: versionOf(r.Change())}), slices.Clone(r.Key())
	}
	for r := range b.Changes.Records() {
		v := versionOf(r.Change())
		if l.before {
			var before change.Record
			before, b.Before = b.Before.Cut()
			v.before = hashValue(before.Change())
		}
		l.events = append(l.events, event{kind: "change", version: v})
	}
	if c := b.Checkpoint; c != nil {
		l.events = append(l.events, event{kind: "checkpoint", version: version{ts: c.TS}, sum: c.Sum})
		l.checkpoint, l.history, l.inSnapshot, l.after = c.TS, c.History, false, nil
	}
}

// dawdle may stall after a batch, and reports whether to hang up.
func (l *lineage) dawdle(b client.Batch) bool {
	if final := timestamp.TS(l.world.final.Load()); final != 0 {
		switch {
		case l.checkpoint >= final && !l.inSnapshot:
			l.ending = caughtUp
		case l.drainingSince.IsZero():
			l.drainingSince = time.Now()
		case time.Since(l.drainingSince) > slowDrain && (len(b.Rows)+len(b.Changes) > 0 || b.Checkpoint != nil):
			l.ending = gaveUp
		}
		return l.ending != ""
	}
	switch x := l.rand.IntN(3000); {
	case x < 3:
		time.Sleep(upTo(l.rand, l.maxStall))
	case x < 30:
		time.Sleep(upTo(l.rand, l.maxStall/20))
	case x < 33:
		return true
	case x < 34 && l.until == timestamp.Max:
		l.ending = gaveUp
		return true
	}
	return false
}
