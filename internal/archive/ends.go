package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A log that has lost its last segments looks as if its sink had stopped. So each partition also notes its end outside the log.
// The notes' directory sorts before the log's, so a copy of the location that is cut short has them too.

func endsDir(slot Slot, partitions uint32) string {
	return fmt.Sprintf("ends/%s.%d.%d/", slot.Log, slot.Partition, partitions)
}

// NoteEnd records that a segment has been written, and removes the note of the one before it.
func (a *Archive) NoteEnd(ctx context.Context, slot Slot, s *pb.ArchiveSegment) error {
	dir := endsDir(slot, s.Partitions)
	if _, err := a.write(ctx, fmt.Sprint(dir, s.Until), &pb.ArchiveOwner{Cluster: s.Cluster}); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	} else if s.From == s.Until {
		return nil
	}
	return a.files.Remove(ctx, fmt.Sprint(dir, s.From))
}

// A notedEnd is how far all partitions of a log have once gone.
type notedEnd struct {
	log   string
	until timestamp.TS
}

// furthestEnd must be read before the logs, which may be growing.
func (a *Archive) furthestEnd(ctx context.Context) (furthest notedEnd, _ error) {
	names, err := a.files.List(ctx, "ends", "")
	for _, name := range names {
		var partitions uint32
		log, rest, _ := strings.Cut(name, ".")
		if _, _ = fmt.Sscanf(rest, "0.%d", &partitions); partitions == 0 {
			continue
		}
		end := notedEnd{log, timestamp.Max}
		for p := uint32(0); p < partitions && end.until > furthest.until; p++ {
			notes, err := a.files.List(ctx, endsDir(Slot{log, p}, partitions), "")
			if err != nil {
				return furthest, err
			}
			var last uint64
			for _, note := range notes {
				if ts, err := strconv.ParseUint(note, 10, 64); err == nil {
					last = max(last, ts)
				}
			}
			end.until = min(end.until, timestamp.TS(last))
		}
		if end.until > furthest.until {
			furthest = end
		}
	}
	return furthest, err
}
