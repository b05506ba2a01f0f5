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
