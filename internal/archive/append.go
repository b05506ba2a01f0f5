package archive

import (
	"context"
	"fmt"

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
	if err := a.checkFollows(ctx, slot, number, files); err != nil {
		return err
	}
	if err := a.WriteSegment(ctx, slot, number, segment); err != nil {
		return err
	}
	return a.checkFollows(ctx, slot, number, append(files, slot.segmentPath(number)))
}

// checkFollows fails unless the location has some files of a segment, and the segment before it.
func (a *Archive) checkFollows(ctx context.Context, slot Slot, number uint64, files []string) error {
	if number > 1 {
		if _, err := a.files.Read(ctx, slot.segmentPath(number-1)); err != nil {
			return fmt.Errorf("read the one before, to see that the location is still mounted: %w", err)
		}
	}
	return objects.CheckPresent(ctx, a.files, files)
}
