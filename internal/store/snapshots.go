package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/transport"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A snapshot is staged beside the replica that it replaces. A store that has room for either, and not for both, has control
// split the range. The snapshot of the first part then replaces all of the old replica, which makes room for the other parts.
// That deletes nothing which is needed: a quorum has committed the split without this store, and so has all that came before.

const (
	// No range is split for room that is under one part in pieceShare of the reserve.
	pieceShare = 256
	// unwieldyFor outlasts the pause between two tries of a snapshot.
	unwieldyFor = 15 * time.Second
	// unreadablePause follows a snapshot that has met damage.
	unreadablePause = 10 * time.Second
)

func (s *store) sendSnapshot(t replica.Transfer) error {
	select {
	case s.snapshotSlots <- struct{}{}:
		defer func() { <-s.snapshotSlots }()
	case <-s.ctx.Done():
		return errNotRunning
	}
	snapshot, _ := get(s, func() *replica.Snapshot { return s.host.OpenSnapshot(t) })
	if snapshot == nil {
		return errors.New("it is no longer wanted")
	}
	return s.transport.SendSnapshot(s.ctx, snapshot.Header, s.snapshotPace, snapshot.Read)
}

// leaveSnapshotToOthers lets the next voter try its copy. Each does so once, or the lead would go round for ever if none can be read.
func (s *store) leaveSnapshotToOthers(t replica.Transfer, damage error) {
	if _, done := s.unreadable.LoadOrStore([2]uint64{t.Range, t.To}, true); !done {
		s.node.Log.Warn("cannot read a range to copy it, so another of its stores is to try", "range", t.Range, "error", damage)
		s.do(func() { s.host.PassOn(t.Range) })
	}
	s.pause(unreadablePause)
}

func (s *store) receiveSnapshot(ctx context.Context, first *pb.SnapshotChunk, stream pb.Peer_SnapshotServer) error {
	onLoop := func(f func() error) error {
		if refusal, ran := get(s, f); ran {
			return refusal
		}
		return errNotRunning
	}
	var need engine.Need
	var delta replica.Delta
	var fitsInPlace bool
	var vacated uint64
	if err := onLoop(func() (err error) {
		if err = s.host.CheckSnapshot(first.Header); err != nil {
			return err
		}
		if delta = s.host.DeltaOf(first.Header); delta.Whole() {
			need, fitsInPlace, err = s.host.SnapshotNeed(first.Header)
			vacated = s.host.VacatedBytes()
		}
		return err
	}); err != nil {
		return err
	}
	if fitsInPlace && first.Header.Need != pb.SnapshotHeader_NEED_QUORUM {
		s.reclaimer.awaitRoom(ctx, first.Header.Image.Bytes, vacated)
	}
	image, space := first.Header.Image, s.disk.Space()
	size := image.Bytes
	if !delta.Whole() {
		size, need = delta.Bytes, replica.DeltaNeed(first.Header)
	}
	stage, err := s.disk.ClaimStage(ctx, size, need, replica.SnapshotBounds(first.Header, delta)...)
	if err != nil {
		return err
	}
	incoming := replica.NewIncoming(stage, first.Header, delta)
	defer incoming.Discard()
	err = transport.ReceiveSnapshot(first, stream, s.arrivalPace, delta.Floor, incoming)
	if errors.Is(err, engine.ErrNoRoom) {
		cure := "if that lasts, free some space or add stores"
		if fitsInPlace && image.Bytes > max(space.For(need)/4, space.Reserve/pieceShare) {
			cure = "control is asked to split that range"
			s.unwieldy.set(image.Range)
			s.reportSoon()
		}
		s.node.Log.Warn("put off a copy of a range, which would have filled the disk; "+cure, "range", image.Range.Id, "range_bytes", image.Bytes)
	}
	if err != nil {
		return err
	}
	return onLoop(func() error { return s.host.InstallSnapshot(incoming) })
}

// An unwieldyRange is the last that the store has wanted split. One at a time will do, since the room that it frees may be enough for the others.
type unwieldyRange struct {
	mu    sync.Mutex
	desc  *pb.Range
	until time.Time
}

func (u *unwieldyRange) set(desc *pb.Range) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.desc, u.until = desc, time.Now().Add(unwieldyFor)
}

func (u *unwieldyRange) lately() []*pb.Range {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Now().After(u.until) {
		return nil
	}
	return []*pb.Range{u.desc}
}
