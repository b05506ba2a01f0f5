package control

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// retiredInterval is how often a node looks whether it has retired data that it may delete.
const retiredInterval = time.Second

// deleteRetired deletes what this node has set aside, once the cluster has gone on without it.
//
// To have caught up is not enough: if both peers were set back, the data may be the latest. But then the stores
// stop control when they attend it. If they go on instead, they soon know more than that data, which can then never serve again.
func (s *server) deleteRetired(ctx context.Context) {
	for sleep.For(ctx, retiredInterval) {
		if s.serving() != nil {
			continue // It may not know its cluster yet.
		}
		// Data that is set aside after this has a wait of its own.
		paths, err := disk.Retired(s.node.Dir, s.quorum.FoundingID())
		if err != nil || len(paths) == 0 || !s.outlastsRetired(ctx) {
			continue
		}
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		if err != nil {
			s.node.Log.Warn("cannot delete retired data, which is no longer needed", "error", err)
			return
		}
		s.node.Log.Info("deleted retired data, since the whole cluster has gone on without it", "directories", paths)
	}
}

// outlastsRetired waits for Config.KeepRetired of the cluster's time, and reports whether it was whole throughout.
func (s *server) outlastsRetired(ctx context.Context) bool {
	since, err := s.now(ctx)
	if err != nil {
		return false
	}
	for sleep.For(ctx, retiredInterval) {
		health, err := service{server: s}.CheckReplicas(ctx, &pb.CheckReplicasRequest{})
		if err != nil || !health.FullyReplicated || !s.quorum.AllServe() {
			return false
		}
		if timestamp.TS(health.Resolved) > since.Add(s.cfg.KeepRetired) {
			return true
		}
	}
	return false
}
