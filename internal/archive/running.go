package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// SignInterval is how often a backup's command must call NoteRunning.
	SignInterval = 10 * time.Second
	// An unfinished backup counts as abandoned after maxSilence, which allows for a pause and for a wrong clock.
	maxSilence = time.Hour
)

func runningDir(ts timestamp.TS) string { return backupDir(ts) + "running/" }

// NoteRunning keeps an unfinished backup from being pruned for a while.
func (a *Archive) NoteRunning(ctx context.Context, origin *pb.ArchiveOrigin, now time.Time) error {
	dir := runningDir(timestamp.TS(origin.Ts))
	if _, err := a.Origin(ctx, timestamp.TS(origin.Ts)); err != nil { // A mount may have gone.
		return err
	}
	if _, err := a.write(ctx, fmt.Sprint(dir, now.Unix()), &pb.ArchiveOwner{Cluster: origin.Cluster}); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return a.removeNotes(ctx, dir, 2)
}

// withoutRunning leaves out the unfinished backups whose commands have lately given a sign of life.
func (a *Archive) withoutRunning(ctx context.Context, backups []Backup) (others []Backup, _ error) {
	for _, b := range backups {
		signs, err := a.listNumbers(ctx, runningDir(b.TS))
		if err != nil {
			return nil, err
		}
		if !b.Unfinished() || len(signs) == 0 || time.Since(time.Unix(int64(signs[len(signs)-1]), 0)) > maxSilence {
			others = append(others, b)
		}
	}
	return others, nil
}
