package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// doomedSuffix ends the name of data whose deletion has begun. A rename takes no room, and keeps a crash from leaving half of the data in place.
const doomedSuffix = ".replaced"

var (
	errUnderReplicated = errors.New("some range lacks a replica")
	errMayBeLastCopy   = errors.New("it may have the last copy of commits that a recovery or a restore gave up, or be another cluster's")
)

// deleteIfSpare is the only way in which a store deletes a directory of data. Every range must have all of its replicas, and
// the data must itself record that it has served this cluster since the cluster last gave up any commits.
func (p *process) deleteIfSpare(ctx context.Context, data string, health *pb.CheckReplicasResponse) error {
	if !health.GetFullyReplicated() {
		return errUnderReplicated
	}
	if _, err := p.link.Horizon(ctx); err != nil { // The view then has any recovery to which the ranges owe their health.
		return err
	}
	view, _ := p.link.View()
	if owner, err := p.owner(data); err != nil {
		return err
	} else if owner == 0 || owner != view.ClusterID {
		return errMayBeLastCopy
	}
	if label := survivorLabel(view.Lineage); label != "" {
		if _, err := os.Stat(filepath.Join(data, label)); err != nil {
			return errMayBeLastCopy
		}
	}
	if err := os.Rename(data, data+doomedSuffix); err != nil {
		return err
	} else if err := disk.SyncDir(filepath.Dir(data)); err != nil {
		return err
	}
	return finishDeleting(data)
}

func finishDeleting(data string) error { return os.RemoveAll(data + doomedSuffix) }

// survivorLabel names an empty file in the data of the stores that have outlived the cluster's latest loss, or is empty if there was none.
// A lineage forgets neither its latest loss nor a store that it has written off, so no name comes twice.
func survivorLabel(l timeline.Lineage) string {
	var loss string
	if n := len(l.GetLosses()); n > 0 {
		loss = l.Losses[n-1].Id
	} else if len(l.GetWrittenOff()) == 0 {
		return ""
	}
	return fmt.Sprintf("SURVIVED-%s-%d", loss, len(l.WrittenOff))
}

// labelSurvivalForever needs no sync: data without the label is only kept for longer.
func (s *store) labelSurvivalForever() {
	var written string
	s.link.Watch(s.ctx, func(view *uplink.View) {
		label := survivorLabel(view.Lineage)
		if label != written && !view.NeverReturns(s.id) && os.WriteFile(filepath.Join(s.dataDir(), label), nil, 0o600) == nil {
			written = label
		}
	})
}
