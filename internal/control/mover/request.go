package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
)

// errQueued is not a stall: the tasks ahead each end in their own time.
var errQueued = errors.New("queued behind other tasks")

// Move moves a replica of key's range. A from of 0 is the leader's, and a to of 0
// any eligible store. An error is a *placement.Refusal if it cannot be done.
func (m *Mover) Move(ctx context.Context, key []byte, from, to uint64) error {
	return m.request(ctx, key, false, func(p *placement.Planner, r, _ *directory.Range) (*placement.Task, error) {
		return p.Move(r, from, to)
	})
}

// Transfer passes on the lead of key's range. A to of 0 is any follower.
func (m *Mover) Transfer(ctx context.Context, key []byte, to uint64) error {
	return m.request(ctx, key, false, func(p *placement.Planner, r, _ *directory.Range) (*placement.Task, error) {
		return p.Transfer(r, to)
	})
}

// Merge joins key's range with the next.
func (m *Mover) Merge(ctx context.Context, key []byte) error {
	return m.request(ctx, key, true, (*placement.Planner).Merge)
}

// A chooser makes a task for a led range, and its led right neighbour if asked for.
type chooser func(p *placement.Planner, r, next *directory.Range) (*placement.Task, error)

// request waits for its turn at key's range, and then chooses and does a task.
func (m *Mover) request(ctx context.Context, key []byte, withNext bool, choose chooser) error {
	for pace := (retry{}); ; {
		var t *placement.Task
		var err error
		m.plan(func(p *placement.Planner, d *directory.Directory) {
			t, err = m.beginLocked(p, d, key, withNext, choose)
		})
		if _, refused := errors.AsType[*placement.Refusal](err); refused {
			m.planAfresh(func(p *placement.Planner, d *directory.Directory) {
				t, err = m.beginLocked(p, d, key, withNext, choose)
			})
		}
		if err == nil {
			err = m.do(ctx, t, key)
			if transfer := t.Reason == placement.Requested && t.Goal.Voters == (directory.Copyset{}); transfer && err == nil {
				m.cfg.Live.Pardon(t.Goal.Leader) // Or upkeep would take the lead away at once.
			}
			m.end(t, err)
			if errors.Is(err, errOvertaken) && t.Reason == placement.Requested {
				continue // Choose again, for the range as it now is.
			}
			return err
		}
		if errors.Is(err, errQueued) {
			pace.progress()
		}
		if err := pace.after(ctx, err); err != nil {
			return err
		}
	}
}

func (m *Mover) beginLocked(p *placement.Planner, d *directory.Directory, key []byte, withNext bool, choose chooser) (*placement.Task, error) {
	r := d.Locate(key)
	ranges := []*directory.Range{r}
	if withNext && r != nil {
		if len(r.End) == 0 {
			return nil, &placement.Refusal{Why: fmt.Sprintf("range %d is the last, and has no next one to merge with", r.Id)}
		}
		ranges = append(ranges, d.Locate(r.End))
	}
	var wait error
	for _, r := range ranges {
		if r == nil || p.Running(r.Id) == nil {
			wait = cmp.Or(wait, m.led(r))
			continue
		}
		// An operator comes before upkeep, but not before repair.
		if t := p.Running(r.Id); m.background[t] != nil && t.Reason != placement.Repair {
			m.background[t]()
		}
		wait = errQueued
	}
	if wait != nil {
		return nil, wait
	}
	t, err := choose(p, r, ranges[len(ranges)-1])
	if err == nil && !p.Begin(t) {
		return nil, errQueued
	}
	return t, err
}
