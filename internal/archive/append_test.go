package archive

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/mount"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestNoSegmentIsAppendedBesideALostMount(t *testing.T) {
	dir, slot := t.TempDir(), Slot{Log: "log"}
	a, err := Open(dir, "")
	must(t, err, a.AppendSegment(t.Context(), slot, 1, &pb.ArchiveSegment{}))
	second := func() *pb.ArchiveSegment {
		var b Builder
		b.Add(change.Block(nil).Append(change.Change{TS: 1, Key: []byte("k")}).First())
		file, err := a.WriteChanges(t.Context(), slot, 2, &b)
		must(t, err)
		return &pb.ArchiveSegment{Changes: []*pb.ArchiveChanges{file}}
	}
	var hidden *pb.ArchiveSegment
	mount.Lose(t, dir, func() {
		if hidden = second(); a.AppendSegment(t.Context(), slot, 2, hidden) == nil {
			t.Error("a segment was committed to the mount point")
		}
	})
	if a.AppendSegment(t.Context(), slot, 2, hidden) == nil {
		t.Fatal("a segment was committed whose data is under the mount point")
	}
	must(t, a.AppendSegment(t.Context(), slot, 2, second()))
}

func TestALogDoesNotGoOnFromAStraySegmentOnItsMountPoint(t *testing.T) {
	t.Parallel()
	mounted, bare, slot, ctx := newRig(t, 7), openRig(t, t.TempDir()), Slot{"log", 0}, t.Context()
	mounted.log("log", 0, 1, 10, 11, 12)
	stray := &Segment{Cluster: 7, Partitions: 1, From: 11, Until: 13}
	if must(t, bare.WriteSegment(ctx, slot, 2, stray)); bare.CheckNotStray(ctx, slot, 2, stray) == nil {
		t.Error("a sink may resume from the stray")
	}
	if mounted.AppendSegment(ctx, slot, 3, &Segment{Cluster: 7, Partitions: 1, From: 13, Until: 14}) == nil {
		t.Error("a segment that follows the stray has left a hole in the log")
	}
	last, _, err := mounted.LastSegment(ctx, slot)
	must(t, err, mounted.CheckNotStray(ctx, slot, 2, last), mounted.NoteEnd(ctx, slot, last))
	mounted.backUp(12)
	mounted.keepLatest(1)
	must(t, mounted.CheckNotStray(ctx, slot, 2, last))
}
