package store

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/engine"
)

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
