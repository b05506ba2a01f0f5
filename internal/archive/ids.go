package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// IDs are the transactions' ids of some time. The sink uses this name.
type IDs = pb.ArchiveIDs

func carriedDir(final timestamp.TS) string { return fmt.Sprintf("ids/%d/", uint64(final)) }

// WriteCarried is WriteRows for the ids that the demotion at final passes on.
func (a *Archive) WriteCarried(ctx context.Context, final timestamp.TS, sp span.Span, ids *Builder) (*pb.ArchiveRows, error) {
	ref, sum, err := a.writeData(ctx, carriedDir(final), ids)
	return &pb.ArchiveRows{Start: sp.Start, End: sp.End, File: ref, Sum: sum}, err
}

// WriteIDs stores some ids of the segment with that number, which has yet to be written, and lists them in all.
func (a *Archive) WriteIDs(ctx context.Context, slot Slot, number uint64, some *Builder, all *IDs) error {
	ref, sum, err := a.writeData(ctx, slot.segmentPath(number)+"-", some)
	if ref != nil && err == nil {
		all.Files = append(all.Files, &pb.ArchiveIDFile{File: ref, Sum: sum})
	}
	return err
}

// ReadIDs returns a file's ids, once it has checked them.
func (a *Archive) ReadIDs(ctx context.Context, f *pb.ArchiveIDFile) (change.Block, error) {
	return a.readData(ctx, f.GetFile(), f.GetSum(), func(_, _ change.Record) bool { return true })
}

func filesOfIDs(ids *IDs) (refs []*pb.ArchiveRef) {
	for _, f := range ids.GetFiles() {
		refs = append(refs, f.GetFile())
	}
	return refs
}

// ids returns those of all segments, by their start.
func (c Contents) ids() (all []*IDs) {
	for _, l := range c.Logs {
		for _, s := range l.segments[0] {
			if s.Ids.GetUntil() > s.Ids.GetFrom() {
				all = append(all, s.Ids)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *IDs) int { return cmp.Compare(a.From, b.From) })
	return all
}

// lengths returns the sinks' lengths of the latest segment above some timestamp that has any, or nil.
func (c Contents) lengths(above timestamp.TS) (latest *pb.SinkLengths) {
	for _, l := range c.Logs {
		for _, s := range l.segments[0] {
			if s.Lengths != nil && timestamp.TS(s.Until) > above {
				latest, above = s.Lengths, timestamp.TS(s.Until)
			}
		}
	}
	return latest
}
