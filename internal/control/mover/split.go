package mover

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// One step splits at no more than maxStepKeys keys, or maxStepBytes of them,
	// since a store applies it in one go.
	maxStepKeys  = 256
	maxStepBytes = 256 << 10
	// maxSplitters is how many ranges one request splits at a time.
	maxSplitters = 64
	// fanOut is how many parts a scatter cuts a range into at each level, so that
	// no store has to send all the snapshots.
	fanOut = 16
	// maxRelayBytes is the largest range that is moved in levels, and so more than once.
	maxRelayBytes = 32 << 20
	// maxScatterers is how many ranges one request scatters at a time, and
	// maxTransfers how many leads of one chunk it passes on at a time.
	maxScatterers, maxTransfers = 512, 8
	// maxScatterMoves is how many chunks one request moves at a time. While a move lasts, its six stores are each other's
	// peers. With thousands at once every store of a large cluster has a hundred peers, and little time left to finish any.
	maxScatterMoves = 128
)

// Split makes each key the start of a range, and pins it. The keys must ascend.
func (m *Mover) Split(ctx context.Context, keys [][]byte) error {
	cuts, err := m.cuts(ctx, keys)
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxSplitters)
	for _, cut := range cuts {
		g.Go(func() error { return m.split(ctx, cut.Starts, true) })
	}
	return g.Wait()
}

// cuts groups keys by the range that holds them.
func (m *Mover) cuts(ctx context.Context, keys [][]byte) (cuts []placement.Cut, err error) {
	for pace := (retry{}); len(keys) > 0; {
		r := m.cfg.Live.Locate(keys[0])
		if r == nil {
			if err := pace.after(ctx, m.led(r)); err != nil {
				return nil, err
			}
			continue
		}
		n := within(r, keys)
		cuts, keys = append(cuts, placement.Cut{Range: r, Starts: keys[:n]}), keys[n:]
	}
	return cuts, nil
}

// within returns how many of the ascending keys lie below r's end.
func within(r *directory.Range, keys [][]byte) int {
	if len(r.End) == 0 {
		return len(keys)
	}
	n, _ := slices.BinarySearchFunc(keys, r.End, bytes.Compare)
	return n
}

// split makes boundaries of ascending keys, from the first on. Only a halving does not pin, and it has one key.
func (m *Mover) split(ctx context.Context, keys [][]byte, pin bool) error {
	for pace := (retry{}); len(keys) > 0; {
		r := m.cfg.Live.Locate(keys[0])
		atStart := r != nil && bytes.Equal(r.Start, keys[0])
		if atStart && (r.Pinned || !pin) {
			keys, pace = keys[1:], retry{}
			continue
		}
		err := m.led(r)
		if err == nil {
			step := &pb.Split{Keys: stepKeys(r, keys), Pin: pin, PinStart: atStart}
			placed := false
			if step.RangeIds, err = m.reserve(ctx, len(step.Keys)); err == nil && !pin {
				placed, err = m.cfg.Inherit(ctx, r.Id, step.RangeIds[0]) // Afterwards, this node may no longer be the oracle.
			}
			if err == nil {
				err = m.send(ctx, r, &pb.StepRequest{Range: r.Range, Step: &pb.StepRequest_Split{Split: step}})
			}
			if err != nil && placed {
				return err // Each attempt leaves an id in the record, so the planner paces them.
			}
		}
		if err != nil {
			if err := pace.after(ctx, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// stepKeys returns the first keys that are strictly inside r, as many as fit one step.
func stepKeys(r *directory.Range, keys [][]byte) [][]byte {
	if bytes.Equal(keys[0], r.Start) {
		keys = keys[1:]
	}
	keys = keys[:min(within(r, keys), maxStepKeys)]
	size := 0
	for i, key := range keys {
		if size += len(key); size > maxStepBytes {
			return keys[:i]
		}
	}
	return keys
}

// reserve returns fresh ids. A retry takes others, since the first may yet be used.
func (m *Mover) reserve(ctx context.Context, n int) ([]uint64, error) {
	first, err := m.cfg.RangeIDs(ctx, n)
	ids := make([]uint64, n)
	for i := range ids {
		ids[i] = first + uint64(i)
	}
	return ids, err
}

// halve splits a range where its leader proposes.
func (m *Mover) halve(ctx context.Context, of *pb.Range, byLoad bool) error {
	r := m.cfg.Live.Locate(of.Start)
	if err := m.led(r); err != nil {
		return err
	}
	client, err := m.client(r.Leader)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	resp, err := client.SplitKey(ctx, &pb.SplitKeyRequest{RangeId: r.Id, ByLoad: byLoad})
	if err != nil {
		m.unanswered.Store(true)
		return err
	}
	if !r.Span().Contains(resp.Key) || bytes.Equal(resp.Key, r.Start) {
		return errors.New("no key would halve the range")
	}
	if err := m.split(ctx, [][]byte{resp.Key}, false); err != nil {
		return err
	}
	if half := m.cfg.Live.Locate(resp.Key); half != nil {
		_, err = m.cfg.Inherit(ctx, r.Id, half.Id) // A request that had just ended may have been recorded only now.
	}
	return err
}

// Scatter is Split, and also spreads the resulting ranges and their leaders. A
// range that cannot reach its place, because a store fails, is left to the balancer.
func (m *Mover) Scatter(ctx context.Context, keys [][]byte) error {
	cuts, err := m.cuts(ctx, keys)
	if err != nil {
		return err
	}
	for i, cut := range cuts {
		if !bytes.Equal(cut.Starts[0], cut.Range.Start) {
			cuts[i].Starts = slices.Concat([][]byte{cut.Range.Start}, cut.Starts)
		}
	}
	var chunks [][]placement.Chunk
	m.planAfresh(func(p *placement.Planner, _ *directory.Directory) {
		m.scatters++
		chunks = p.Scatter(cuts)
	})
	defer m.plan(func(*placement.Planner, *directory.Directory) { m.scatters, m.paused = m.scatters-1, time.Now() })

	sc := scatter{m, semaphore.NewWeighted(maxScatterMoves)}
	g, gctx := errgroup.WithContext(ctx)
	g.SetLimit(maxScatterers)
	for i, cut := range cuts {
		g.Go(func() error { return sc.spread(gctx, chunks[i], cut.Range.Bytes) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return m.Split(ctx, keys) // Pins the keys that were boundaries already.
}

// A scatter is one request. It has a limit of its own, so that its moves hold up no other request however long they take.
type scatter struct {
	*Mover
	moves *semaphore.Weighted
}

// spread takes neighbouring chunks, which are now one range of that size, to their places.
func (m scatter) spread(ctx context.Context, chunks []placement.Chunk, size uint64) error {
	if len(chunks) == 1 {
		return m.settle(ctx, chunks[0])
	}
	each := (len(chunks) + fanOut - 1) / fanOut
	if size > maxRelayBytes {
		each = 1
	}
	parts := slices.Collect(slices.Chunk(chunks, each))
	var starts [][]byte
	for _, part := range parts[1:] {
		starts = append(starts, part[0].Starts[0])
	}
	if err := m.split(ctx, starts, true); err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	for _, part := range parts {
		g.Go(func() error {
			if len(part) > 1 {
				m.try(ctx, part[0].Starts[0], placement.Goal{Voters: part[0].Voters, Leader: part[0].Leaders[0]})
			}
			return m.spread(ctx, part, 0)
		})
	}
	return g.Wait()
}

// settle moves a chunk, splits it, and deals out its leads.
func (m scatter) settle(ctx context.Context, c placement.Chunk) error {
	moved := m.try(ctx, c.Starts[0], placement.Goal{Voters: c.Voters, Leader: c.Leaders[0]})
	if err := m.split(ctx, c.Starts[1:], true); err != nil || !moved {
		return err
	}
	var g errgroup.Group
	g.SetLimit(maxTransfers)
	for i, leader := range c.Leaders {
		if leader != c.Leaders[0] {
			g.Go(func() error {
				if m.need(leader) == nil {
					m.try(ctx, c.Starts[i], placement.Goal{Leader: leader})
				}
				return nil
			})
		}
	}
	return g.Wait()
}

// try takes key's range to a goal, and reports whether it got there.
func (m scatter) try(ctx context.Context, key []byte, goal placement.Goal) bool {
	if goal.Voters != (directory.Copyset{}) {
		if m.moves.Acquire(ctx, 1) != nil {
			return false
		}
		defer m.moves.Release(1)
	}
	return m.request(ctx, key, false, func(_ *placement.Planner, r, _ *directory.Range) (*placement.Task, error) {
		return placement.NewTask(placement.Scatter, goal, r), nil
	}) == nil
}
