package store

import (
	"cmp"
	"context"
	"os"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// awaitRoom keeps a store stopped that has filled its disk twice. It would take what its leaders send and end
// again, each time with less room for its next start. And control replaces only a store that stays down.
//
// It goes ahead if some range needs it. Once it has been replaced, it deletes its data, since even a start takes room, and returns a lostDiskError.
func (p *process) awaitRoom(ctx context.Context) error {
	replaced := p.dataDir() + ".replaced"                                                            // A rename takes no room, and keeps a crash from leaving half of the data in place.
	if err := cmp.Or(os.RemoveAll(replaced), engine.DropBallast(p.files, p.dataDir())); err != nil { // The link to control writes meanwhile.
		return err
	}
	exhausted := func() bool { return engine.Exhausted(p.files, p.dataDir()) }
	if exhausted() {
		p.link.SetDormant(true)
		p.node.Log.Warn("the disk is full, so this store stays stopped until it has room, is needed or has been replaced: free some space")
	}
	for exhausted() {
		since, err := p.link.Timestamp(ctx)
		if err != nil || !sleep.For(ctx, absenceTime) { // By then control has missed this store.
			return cmp.Or(err, ctx.Err())
		}
		if health := p.replicationSince(ctx, since, 0); health == nil {
			break
		} else if health.FullyReplicated {
			if err := os.Rename(p.dataDir(), replaced); err != nil {
				return err
			} else if err := disk.SyncDir(p.node.Dir); err != nil {
				return err
			} else if err := os.RemoveAll(replaced); err != nil {
				return err
			}
			return &lostDiskError{reason: "it has deleted its data, since its disk is full, and every range has all of its replicas without it"}
		}
	}
	p.link.SetDormant(ctx.Err() != nil)
	return ctx.Err()
}
