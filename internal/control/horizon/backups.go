package horizon

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// HoldBackup keeps the horizon at or below the timestamp of a backup that is being written or restored.
func HoldBackup(r *pb.HorizonRecord, ts timestamp.TS) error {
	_, ok, err := place(r, &pb.Hold{Name: pb.BackupHoldName(uint64(ts)), Ts: uint64(ts)})
	if err == nil && !ok {
		return fmt.Errorf("the cluster's garbage-collection horizon, %d, has passed the backup's timestamp, %s", r.Horizon, ts)
	}
	return err
}

// ReleaseBackup undoes HoldBackup.
func ReleaseBackup(r *pb.HorizonRecord, ts timestamp.TS) {
	if i, found := search(r, pb.BackupHoldName(uint64(ts))); found {
		r.Holds = slices.Delete(r.Holds, i, i+1)
	}
}

// Inherit is for a cluster that has been restored from a backup, whose timestamp becomes the horizon. History is held
// for the parent's consumers. Their acknowledgements stay below the horizon, so each must bring its own position.
func Inherit(r *pb.HorizonRecord, parent *pb.ArchiveOrigin) {
	ReleaseBackup(r, timestamp.TS(parent.Ts))
	r.Horizon = max(r.Horizon, parent.Ts)
	for _, h := range parent.Consumers {
		if i, found := search(r, h.Name); !found && len(r.Holds) < MaxHolds && h.Expires >= parent.Ts && !strings.HasPrefix(h.Name, pb.BackupHoldPrefix) {
			r.Holds = slices.Insert(r.Holds, i, &pb.Hold{Name: h.Name, Ts: h.Ts, Restarted: parent.Ts, Owner: h.Owner, Place: h.Place})
		}
	}
}
