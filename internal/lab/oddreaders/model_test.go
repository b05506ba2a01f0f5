//go:build integration

package oddreaders

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// check compares all that l was sent with what was committed, and counts its changes.
func (l *lineage) check(committed []version, horizon timestamp.TS) (changes int, _ error) {
	m := newModel(l.request, committed)
	for i, e := range l.events {
		if err := m.accept(e); err != nil {
			return changes, fmt.Errorf("event %d, a %s of %.30q at %s, after the checkpoint at %s: %w", i, e.kind, e.key, e.ts, m.checkpoint, err)
		}
		if e.kind == "change" {
			changes++
		}
	}
	switch {
	case l.ending == tooOld && (l.horizon <= l.checkpoint || l.horizon > horizon):
		return changes, fmt.Errorf("%s was called too old for the horizon %s, which in the end was %s", l.checkpoint, l.horizon, horizon)
	case l.ending == atUntil && (l.checkpoint != l.until || l.inSnapshot):
		return changes, fmt.Errorf("it ended at %s", l.checkpoint)
	}
	return changes, l.err
}

// A model knows what a reader may be sent next. Its ints are indexes of changes.
type model struct {
	request
	changes []version // In commit order.
	byKey   map[string][]int
	rows    []version // Yet to come.

	inSnapshot bool
	checkpoint timestamp.TS
	covered    int // The first that is above the checkpoint.

	// Of the current connection.
	uncovered map[int]bool
	newest    map[string]timestamp.TS
	next      int // In commit order.
}

func newModel(q request, committed []version) *model {
	m := &model{request: q, byKey: map[string][]int{}, inSnapshot: q.snapshot, checkpoint: q.from}
	state := map[string]version{}
	for _, v := range committed {
		switch {
		case v.ts > q.until || !q.has(v.key):
		case v.ts > q.from:
			m.byKey[v.key], m.changes = append(m.byKey[v.key], len(m.changes)), append(m.changes, v)
		case q.snapshot:
			state[v.key] = v
		}
	}
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if state[key].value != 0 {
			m.rows = append(m.rows, state[key])
		}
	}
	return m
}

func (m *model) accept(e event) error {
	switch e.kind {
	case "row":
		return m.acceptRow(e.version)
	case "change":
		return m.acceptChange(e.version)
	case "checkpoint":
		return m.acceptCheckpoint(e.ts, e.sum)
	}
	m.uncovered, m.newest, m.next = map[int]bool{}, map[string]timestamp.TS{}, m.covered
	return nil
}

func (m *model) acceptRow(v version) error {
	if !m.inSnapshot || len(m.rows) == 0 || m.rows[0].key != v.key || m.rows[0].value != v.value {
		return errors.New("it is not the snapshot's next row")
	}
	m.rows = m.rows[1:]
	return nil
}

func (m *model) acceptChange(v version) error {
	own := m.byKey[v.key]
	n := sort.Search(len(own), func(n int) bool { return m.changes[own[n]].ts > max(m.checkpoint, m.newest[v.key]) })
	if m.inSnapshot || n == len(own) || m.changes[own[n]].digest != v.digest {
		return errors.New("it is not its key's next version")
	}
	i := own[n]
	switch {
	case m.before && m.changes[i].before != v.before:
		return fmt.Errorf("its previous value has the hash %x, want %x", v.before, m.changes[i].before)
	case !m.keyOrder && i != m.next:
		return fmt.Errorf("it is out of order, want %.30q at %s", m.changes[m.next].key, m.changes[m.next].ts)
	}
	m.uncovered[i], m.newest[v.key], m.next = true, v.ts, i+1
	return nil
}

func (m *model) acceptCheckpoint(ts timestamp.TS, sum change.Sum) error {
	if m.inSnapshot {
		if m.inSnapshot = false; len(m.rows) > 0 || ts != m.checkpoint || sum != (change.Sum{}) {
			return fmt.Errorf("it has the sum %v, and ends a snapshot that lacks %d rows", sum, len(m.rows))
		}
		return nil
	}
	if ts <= m.checkpoint || ts > m.until {
		return errors.New("it is out of bounds")
	}
	var want change.Sum
	for ; m.covered < len(m.changes) && m.changes[m.covered].ts <= ts; m.covered++ {
		v := m.changes[m.covered]
		if !m.uncovered[m.covered] {
			return fmt.Errorf("%.30q at %s is missing", v.key, v.ts)
		}
		delete(m.uncovered, m.covered)
		want = want.Plus(change.Sum{Count: 1, Digest: v.digest})
	}
	switch {
	case sum != want:
		return fmt.Errorf("its sum is %v, want %v", sum, want)
	case !m.keyOrder && len(m.uncovered) > 0:
		return errors.New("changes above it came first")
	}
	m.checkpoint = ts
	return nil
}
