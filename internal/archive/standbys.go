package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func standbyDir(cluster uint64) string { return fmt.Sprintf("standby/%d/", cluster) }

// listNumbers returns the names in a directory that are numbers, in their order.
func (a *Archive) listNumbers(ctx context.Context, dir string) (numbers []uint64, _ error) {
	names, err := a.files.List(ctx, dir, "")
	for _, name := range names {
		if n, err := strconv.ParseUint(name, 10, 64); err == nil && fmt.Sprint(n) == name {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// NoteStandby replaces a standby's note, which keeps what it needs from being pruned. Now is a timestamp of its own cluster.
func (a *Archive) NoteStandby(ctx context.Context, note *pb.ArchiveStandby, now timestamp.TS) error {
	if _, err := a.Cluster(ctx); err != nil { // A mount may have gone.
		return err
	}
	dir := standbyDir(note.Cluster)
	if _, err := a.write(ctx, dir+now.String(), note); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return a.removeNotes(ctx, dir, 2) // A listing that misses the new one, since it is under way, must still find one.
}

// ReserveLatest leaves a new standby's first note, for the latest backup, whose timestamp it returns. That was still the latest once the
// note was there. A pruning removes only what lies before a complete backup, and reads the notes after the backups, so it cannot miss this one.
func (a *Archive) ReserveLatest(ctx context.Context, cluster uint64, now timestamp.TS) (reserved timestamp.TS, _ error) {
	for ; ; now++ {
		backups, err := a.Backups(ctx)
		latest, found := Contents{Backups: backups}.base(timestamp.Max)
		if err != nil || !found {
			return 0, cmp.Or(err, a.noBackup())
		} else if latest.TS == reserved {
			return reserved, nil
		}
		reserved = latest.TS
		if err := a.NoteStandby(ctx, &pb.ArchiveStandby{Cluster: cluster, Backup: uint64(reserved)}, now); err != nil {
			return 0, err
		}
	}
}

// Withdraw undoes ReserveLatest for a cluster that has never become a standby.
func (a *Archive) Withdraw(ctx context.Context, cluster uint64) error {
	return cmp.Or(a.removeNotes(ctx, standbyDir(cluster), 0), a.files.Remove(ctx, standbyDir(cluster)))
}

func (a *Archive) removeNotes(ctx context.Context, dir string, keep int) error {
	notes, err := a.listNumbers(ctx, dir)
	for i := 0; err == nil && i < len(notes)-keep; i++ {
		err = a.files.Remove(ctx, fmt.Sprint(dir, notes[i]))
	}
	return err
}

// ForgetStandby removes a standby's note. One that still follows the log writes it again.
// Its id stays on record, since a cluster that no longer follows may well have been promoted offline.
func (a *Archive) ForgetStandby(ctx context.Context, cluster uint64) error {
	if notes, err := a.listNumbers(ctx, standbyDir(cluster)); err != nil {
		return err
	} else if len(notes) == 0 {
		return fmt.Errorf("%s knows of no standby %d: see `rangefeed backup list`", a, cluster)
	}
	if _, err := a.write(ctx, standbyDir(cluster)+"forgotten", &pb.ArchiveStandby{Cluster: cluster}); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return a.removeNotes(ctx, standbyDir(cluster), 0)
}

// silentStandbys returns the standbys, forgotten or not, whose notes do not answer a step of the handover.
func (a *Archive) silentStandbys(ctx context.Context, step uint64, except []uint64) (silent SilentStandbys, _ error) {
	clusters, err := a.listNumbers(ctx, "standby")
	for _, cluster := range clusters {
		if slices.Contains(except, cluster) {
			continue
		}
		if note, err := a.readNote(ctx, cluster); err != nil {
			return nil, err
		} else if note.GetAnswered() < step {
			silent = append(silent, cluster)
		}
	}
	return silent, err
}

// Standbys returns the latest note of each standby that has not been promoted.
func (a *Archive) Standbys(ctx context.Context) (notes []*pb.ArchiveStandby, _ error) {
	handover, err := a.Handover(ctx)
	if err != nil {
		return nil, err
	}
	clusters, err := a.listNumbers(ctx, "standby")
	for _, cluster := range clusters {
		if note, err := a.readNote(ctx, cluster); err != nil {
			return nil, err
		} else if note != nil && cluster != handover.Promoted {
			notes = append(notes, note)
		}
	}
	return notes, err
}

// readNote returns nil if the standby has been forgotten.
func (a *Archive) readNote(ctx context.Context, cluster uint64) (*pb.ArchiveStandby, error) {
	for tried := uint64(0); ; {
		notes, err := a.listNumbers(ctx, standbyDir(cluster))
		if err != nil || len(notes) == 0 {
			return nil, err
		}
		latest, note := notes[len(notes)-1], &pb.ArchiveStandby{}
		if err := a.read(ctx, fmt.Sprint(standbyDir(cluster), latest), note); latest == tried || !errors.Is(err, fs.ErrNotExist) {
			return note, err
		}
		tried = latest // It has just been replaced.
	}
}
