package horizon

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/horizons"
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

// Inherit is for a cluster that has been restored from a backup, below whose timestamp it has no history. History is held for the parent's
// consumers. Unless the cluster has all of the parent's commits, a reader may have had some that it lacks. So their
// acknowledgements are then put below the horizon, and each must bring its own position. The cluster's own consumers go, since they have read none of that history.
func Inherit(r *pb.HorizonRecord, parent *pb.ArchiveOrigin, lossless bool) {
	if r.Inherited {
		return
	}
	r.Inherited = true
	Doubt(parent.Carried.GetAllNamesBack()).End(r, pb.RecoveryHold) // If this cluster has had a disaster of its own, that says nothing.
	RaiseEach(r, horizons.Flat(timestamp.TS(parent.Ts)))
	r.Holds = slices.DeleteFunc(r.Holds, func(h *pb.Hold) bool { return !strings.HasPrefix(h.Name, pb.BackupHoldPrefix) })
	for _, h := range parent.Consumers {
		if i, found := search(r, h.Name); !found && len(r.Holds) < MaxHolds && (lossless || h.Expires >= parent.Ts) && !strings.HasPrefix(h.Name, pb.BackupHoldPrefix) {
			hold := &pb.Hold{Name: h.Name, Ts: h.Ts, Provisional: h.Provisional, Owner: h.Owner, Place: h.Place, PartialThrough: h.PartialThrough, SnapshotBegan: h.SnapshotBegan, Keys: h.Keys, Renewed: h.Renewed}
			if !lossless && h.Owner == pb.SinkOwner && max(h.HeldFrom(), wholeFrom(r, h.Keys)) >= r.Horizon {
				hold.Keys = nil // It may have got more tables since. Its next feed names its keys again.
			}
			if whole := wholeFrom(r, hold.Keys); h.Expires < parent.Ts && h.Ts < whole { // It has lapsed, and stays only to be refused.
				hold.Ts, hold.Passed, hold.Provisional = min(h.Ts, goneBelow(r, hold.Keys)-1), 1, false
			} else if !lossless || h.Ts < whole {
				hold.Ts, hold.Restarted, hold.Provisional = min(h.Ts, goneBelow(r, hold.Keys)-1), max(h.HeldFrom(), whole), false
			}
			r.Holds = slices.Insert(r.Holds, i, hold)
		}
	}
}
