package serve_test

import (
	"errors"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestRollingSnapshotFromBeforeTheClustersBackupIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed := w.dial(client.Config{}, w.startRolling(1))
	began := w.tick()
	r := w.read(feed, client.Options{From: &began, Rolling: true})
	for r.Checkpoint() == began {
		must(r.Next(testContext(t)))
	}
	for _, backup := range []client.Timestamp{began, began + 1} {
		w.locked(func() {
			w.lineage = timeline.Lineage{}.Descend(&pb.Ancestor{ClusterId: 2, BackupTs: uint64(backup)}, 4).Descend(&pb.Ancestor{ClusterId: 4, Copied: true}, w.id)
		})
		resumed, err := feed.Read(testContext(t), client.Options{From: new(r.Checkpoint()), History: r.History()})
		if err == nil {
			resumed.Close()
		}
		if backup == began && err != nil || backup > began && !errors.As(err, new(*client.ResumeTooOldError)) {
			t.Errorf("with a backup at %d, a snapshot at %d got %v", backup, began, err)
		}
	}
}

func TestRollingSnapshotOfADemotedClusterEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed := w.dial(client.Config{}, w.startRolling(1))
	copied := w.newCopy(backfill.Keys{})
	w.commit(put("k1", "last"))
	final := w.tick()
	w.locked(func() { w.lineage = w.lineage.Demoted(&pb.Demotion{}, final) })
	for b, err := range w.read(feed, client.Options{From: &copied.from, Rolling: true}).Batches(testContext(t)) {
		for got := range must(b, err).All() {
			copied.take(got)
		}
		if c := b.Checkpoint; c != nil && c.TS == final && !c.Partial {
			break
		}
	}
	copied.checkWhole(final)
}
