package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// A store that is being written looks at its disk before it could have used up its ample room at fastestFill bytes a second, but
// after minRoomInterval at the soonest.
const fastestFill, minRoomInterval = 4 << 30, 2 * time.Millisecond

func (s *store) checkRoomSoon() {
	select {
	case s.checkRoom <- struct{}{}:
	default:
	}
}

// expectWrites runs on the loop. It has the next measurement of the disk count all entries that have been applied.
func (s *store) expectWrites() { s.disk.Expect(s.host.LockedBytes(), s.host.AppliedBytes()) }

// watchRoomForever tells the host which writes to refuse.
func (s *store) watchRoomForever() {
	for told := engine.Room(-1); ; {
		s.disk.Space() // The loop reads it in each turn.
		room := s.disk.Room()
		s.do(func() { s.host.SetRoom(room) })
		if room > told {
			s.warnOfRoom(room)
		}
		told = room
		s.pause(min(max(time.Duration(s.disk.RoomBytes()/(fastestFill/1000))*time.Millisecond, minRoomInterval), reportInterval/2))
		select {
		case <-s.checkRoom:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *store) warnOfRoom(room engine.Room) {
	switch _, free := s.disk.Usage(); room {
	case engine.Full:
		s.node.Log.Warn("the disk is nearly full, so this store gives up its leaders, and refuses new values for those that it keeps", "free_bytes", free)
	case engine.Spent:
		s.node.Log.Warn("the disk is nearly full, and much of its reserve has gone, so this store refuses deletes too, and stays behind in ranges that can do without it: collect garbage or add stores", "free_bytes", free)
	default:
	}
}

// awaitRoom keeps a store stopped that has filled its disk twice. It would take what its leaders send and end
// again, each time with less room for its next start. And control replaces only a store that stays down.
//
// It goes ahead if some range needs it. Once its data is spare, it deletes that, since even a start takes room, and returns a lostDiskError.
func (p *process) awaitRoom(ctx context.Context) error {
	if err := cmp.Or(finishDeleting(p.dataDir()), engine.DropBallast(p.files, p.dataDir())); err != nil { // The link to control writes meanwhile.
		return err
	}
	exhausted := func() bool { return engine.Exhausted(p.files, p.dataDir()) }
	if exhausted() {
		p.link.SetDormant(true)
		p.node.Log.Warn("the disk is full, so this store stays stopped until it has room, is needed or has been replaced: free some space")
	}
	keeps := sync.OnceFunc(func() {
		p.node.Log.Warn("this store has been replaced, but keeps its data: free some space, or stop it and move that directory to another disk",
			"directory", p.dataDir(), "reason", errMayBeLastCopy)
	})
	for exhausted() {
		since, err := p.link.Timestamp(ctx)
		if err != nil || !sleep.For(ctx, absenceTime) { // By then control has missed this store.
			return cmp.Or(err, ctx.Err())
		}
		health := p.replicationSince(ctx, since, 0)
		if health == nil {
			break
		}
		switch err := p.deleteIfSpare(ctx, p.dataDir(), health); {
		case err == nil:
			return &lostDiskError{reason: "it has deleted its data, since its disk is full, and every range has all of its replicas without it"}
		case errors.Is(err, errMayBeLastCopy):
			keeps()
		case !errors.Is(err, errUnderReplicated):
			return err
		}
	}
	p.link.SetDormant(ctx.Err() != nil)
	return ctx.Err()
}
