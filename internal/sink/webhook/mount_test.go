package webhook

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/mount"
	"github.com/rangefeed/rangefeed/internal/objects"
)

func TestNoCommitListsABatchBesideALostMount(t *testing.T) {
	dir := t.TempDir()
	o, second := outbox{objects.Directory(dir), "test.0"}, commit{Number: 2}
	if err := o.decide(t.Context(), commit{Number: 1}); err != nil {
		t.Fatal(err)
	}
	mount.Lose(t, dir, func() {
		b, err := o.stage(t.Context(), 2, 1, []byte("{}\n"))
		if second.Batches = []batch{b}; err != nil || o.decide(t.Context(), second) == nil {
			t.Errorf("staging gave %v, or the mount point took a commit", err)
		}
	})
	if o.decide(t.Context(), second) == nil {
		t.Error("a commit lists a batch that is under the mount point")
	}
}
