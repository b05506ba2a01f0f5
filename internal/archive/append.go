package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// AppendSegment is WriteSegment for a log's sink, which acknowledges the segment next. It succeeds only if the segment lies
// together with its data files and the segment before. A directory's path may lead to another file system at any moment.
func (a *Archive) AppendSegment(ctx context.Context, slot Slot, number uint64, segment *pb.ArchiveSegment) error {
	var files []string
	for _, c := range segment.Changes {
		files = append(files, c.File.Path)
	}
	for _, f := range filesOfIDs(segment.Ids) {
		files = append(files, f.Path)
	}
	if err := a.checkFollows(ctx, slot, number, segment, files); err != nil {
		return err
	}
	if err := a.WriteSegment(ctx, slot, number, segment); err != nil {
		return err
	}
	return a.checkFollows(ctx, slot, number, segment, append(files, slot.segmentPath(number)))
}

// checkFollows fails unless the location has some files of a segment, and one before it that ends where it begins.
func (a *Archive) checkFollows(ctx context.Context, slot Slot, number uint64, segment *pb.ArchiveSegment, files []string) error {
	if number > 1 {
		b, err := a.files.Read(ctx, slot.segmentPath(number-1))
		if err != nil {
			return fmt.Errorf("read the one before, to see that the location is still mounted: %w", err)
		}
		var before pb.ArchiveSegment
		if decode(b, &before) == nil && before.Until != segment.From { // Damage may be mended, and is no reason to stop the log.
			return fmt.Errorf("it begins at %d, and the one before ends at %d; the location may have been unmounted meanwhile", segment.From, before.Until)
		}
	}
	return objects.CheckPresent(ctx, a.files, files)
}

// CheckNotStray fails if a partition's last segment has neither the one before it, nor a note of either's end.
// A segment that was written just as the location was unmounted lies like that on the mount point.
func (a *Archive) CheckNotStray(ctx context.Context, slot Slot, number uint64, last *pb.ArchiveSegment) error {
	if number == 1 {
		return nil
	}
	ends := endsDir(slot, last.Partitions)
	for _, path := range []string{slot.segmentPath(number - 1), fmt.Sprint(ends, last.From), fmt.Sprint(ends, last.Until), slot.segmentPath(number + 1)} {
		if _, err := a.files.Read(ctx, path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return a.faultf(slot.segmentPath(number), "is there without the rest of its log: mount the location or, if the log is lost, start a new one under another --name")
}
