package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// retiredCheckInterval is how often a store that has retired data asks whether it is still needed.
const retiredCheckInterval = time.Second

// retire sets the store's data aside, so that a new store can start in its place.
func (p *process) retire(lost *lostDiskError) error {
	owner, err := p.owner(p.dataDir())
	if err != nil {
		return err
	}
	if view, _ := p.link.View(); view.Lineage.WroteOff(lost.store) {
		owner = 0 // The store may be taken back to a release that goes only by this name.
	}
	kept, err := disk.Retire(p.node.Dir, dataDirName, owner)
	if err != nil {
		return err
	}
	p.node.Log.Warn("set this store's data aside, and rejoining as a new store", "store", lost.store, "reason", lost.reason, "kept", kept)
	return nil
}

// deleteRetiredOnceRepaired keeps the data of this store's predecessors until every
// range of the cluster has been seen with all of its replicas.
//
// Nothing less will do. That this store has been given a replica shows only that one
// range lives, while others may have lost their other disks too. And damaged data cannot
// even say which ranges it held.
func (s *store) deleteRetiredOnceRepaired() {
	paths, err := disk.Retired(s.node.Dir, s.link.ClusterID())
	if len(paths) == 0 && err == nil {
		return
	}
	since, err := s.link.Timestamp(s.ctx)
	if err != nil {
		return // The store has ended.
	}
	s.node.Log.Info("keeping retired data until every range has all of its replicas", "directories", paths)
	for _, path := range paths {
		err := s.deleteRetired(path, since)
		for errors.Is(err, errUnderReplicated) && s.pause(retiredCheckInterval) {
			err = s.deleteRetired(path, since)
		}
		switch {
		case s.ctx.Err() != nil:
			return
		case errors.Is(err, errMayBeLastCopy):
			kept, failure := disk.Disown(path, s.link.ClusterID())
			s.node.Log.Warn("leaving retired data for an operator to delete", "directory", kept, "reason", err, "error", failure)
		case err != nil:
			s.node.Log.Warn("cannot delete retired data", "directory", path, "error", err)
		default:
			s.node.Log.Info("deleted retired data, since every range has all of its replicas", "directory", path)
		}
	}
}

func (s *store) deleteRetired(path string, since timestamp.TS) error {
	data := filepath.Join(path, dataDirName)
	_, err := os.Stat(data)
	if errors.Is(err, fs.ErrNotExist) {
		err = finishDeleting(data)
	} else if err == nil {
		err = s.deleteIfSpare(s.ctx, data, s.replicationSince(s.ctx, since, 0))
	}
	if err != nil {
		return err
	}
	return os.Remove(path)
}

// replicationSince returns how well all keys are replicated, or nil unless every range has had
// a quorum after since. Control takes seconds to miss a silent store, so its count alone could be
// of replicas that were lost together with ours.
func (p *process) replicationSince(ctx context.Context, since, damagedAt timestamp.TS) *pb.CheckReplicasResponse {
	health, err := p.link.CheckReplicas(ctx, span.Span{}, p.node.Addr, damagedAt)
	if err != nil || timestamp.TS(health.Resolved) <= since {
		return nil
	}
	return health
}

// hasQuorum reports whether control sees a quorum of the range that holds key.
func (s *store) hasQuorum(ctx context.Context, key []byte) bool {
	health, err := s.link.CheckReplicas(ctx, span.Key(key), s.node.Addr, 0)
	return err == nil && health.HasQuorum
}
