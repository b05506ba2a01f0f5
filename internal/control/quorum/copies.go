package quorum

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A majority of copied directories may be an old backup, and the original may have gone on since.
// Such nodes run etcd, so that they can record an operator's decision, but serve nobody until then.
// A minority of copies is harmless, since each catches up from the others as any old disk does.

// ErrCopied is why control does not serve from a majority of copied directories.
var ErrCopied = errors.New("this control node is not serving: a majority of the control nodes' directories are copies, and the original may have gone on since. " +
	"If you have restored a backup, run `rangefeed restore --copied`, which gives this cluster a new id. " +
	"If you have only moved the latest directories to other disks, run `rangefeed restore --moved`")

var errCopiesUncounted = errors.New("this control node is not serving: it has yet to hear whether a majority of the control nodes' directories are copies")

// A verdict is what a member has found out about copies among the control nodes' directories.
type verdict int32

const (
	uncounted verdict = iota
	mostlyCopies
	genuine // They are mostly originals, or an operator has decided.
)

// judgeCopies takes whether each node that has been heard has a copied directory, this
// one included, and whether a peer that serves has already found the cluster genuine.
func judgeCopies(size int, copied []bool, vouched bool) verdict {
	copies := 0
	for _, isCopy := range copied {
		if isCopy {
			copies++
		}
	}
	switch {
	case vouched || 2*(len(copied)-copies) >= size:
		return genuine
	case 2*copies > size:
		return mostlyCopies
	}
	return uncounted
}

func (q *Quorum) countCopies() verdict {
	copied := []bool{q.cfg.Copied.IsSet()}
	for _, peer := range q.others() {
		if h := q.hearing(peer); !h.at.IsZero() {
			copied = append(copied, h.Copied)
		}
	}
	return judgeCopies(q.Size(), copied, slices.ContainsFunc(q.freshHellos(), func(h hello) bool { return h.Genuine }))
}

// awaitGenuine returns once the member may serve, or ctx ends. Its error is the disk's.
func (q *Quorum) awaitGenuine(ctx context.Context, m *member) error {
	for m.copies.Load() != int32(genuine) && sleep.For(ctx, retryPause) {
		if err := q.updateVerdict(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

func (q *Quorum) updateVerdict(ctx context.Context, m *member) error {
	q.judging.Lock()
	defer q.judging.Unlock()
	found, before := q.countCopies(), verdict(m.copies.Load())
	switch {
	case !m.serving.Load() || found <= before:
		return nil
	case found == mostlyCopies:
		q.cfg.Log.Error(ErrCopied.Error())
		m.copies.Store(int32(mostlyCopies))
		return q.cfg.Copied.Set() // Even if its directory was empty, its records now come from the copies.
	case q.Sync(ctx) == nil: // A peer may have just recorded a new id.
		return q.becomeGenuine(m)
	}
	return nil
}

func (q *Quorum) becomeGenuine(m *member) error {
	err := q.cfg.Copied.Clear()
	if err == nil {
		m.copies.Store(int32(genuine))
	}
	return err
}

// CheckCopies returns nil once this node knows that it does not run among a
// majority of copied directories. It returns ErrCopied if it knows that it does.
func (q *Quorum) CheckCopies() error {
	switch m := q.member.Load(); {
	case m == nil || m.copies.Load() == int32(uncounted):
		return errCopiesUncounted
	case m.copies.Load() == int32(mostlyCopies):
		return ErrCopied
	}
	return nil
}

// AcceptCopies makes the directories count as originals. It returns once those of the peers that are up do too.
func (q *Quorum) AcceptCopies(ctx context.Context) error {
	m, err := q.confirmQuorum(ctx)
	if err != nil {
		return err
	}
	q.judging.Lock()
	err = q.becomeGenuine(m)
	q.judging.Unlock()
	for err == nil && slices.ContainsFunc(q.freshHellos(), func(h hello) bool { return h.Serving && !h.Genuine }) {
		sleep.For(ctx, retryPause)
		err = ctx.Err()
	}
	return err
}

// NewClusterID draws the id of a cluster that has been restored from copies.
func NewClusterID() uint64 { return clusterID([]uint64{rand.Uint64()}) }
