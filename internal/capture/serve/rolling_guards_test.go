package serve_test

import (
	"errors"
	"fmt"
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

func TestAPartialCheckpointsHistoryDoesNotSkipTheRemainingRows(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed := w.dial(client.Config{}, w.startRolling(1))
	r, partial := w.read(feed, client.Options{From: new(w.tick()), Rolling: true}), 0
	for b, err := range r.Batches(testContext(t)) {
		c := must(b, err).Checkpoint
		if c == nil || c.Partial && partial > 0 {
			continue
		}
		for _, rolling := range []bool{false, true} {
			resumed, err := feed.Read(testContext(t), client.Options{From: &c.TS, History: c.History, Rolling: rolling})
			if err == nil {
				resumed.Close()
			}
			if refused, is := errors.AsType[*client.RefusedError](err); c.Partial && !rolling && (!is || refused.Code != "conflict") || (!c.Partial || rolling) && err != nil {
				t.Errorf("a feed with rolling=%t from a checkpoint with partial=%t got %v", rolling, c.Partial, err)
			}
		}
		if !c.Partial {
			break
		}
		partial++
	}
	if partial == 0 {
		t.Error("no checkpoint was partial")
	}
}

func TestRollingSnapshotOfManyLongPrefixesResumesAtEveryRow(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed := w.dial(client.Config{}, w.startRolling(1))
	o := client.Options{Rolling: true}
	for i := range client.MaxPrefixes {
		prefix := fmt.Sprintf("%02d/%0417d", i, 0)
		o.Keys.Prefixes = append(o.Keys.Prefixes, []byte(prefix))
		w.commit(put(prefix+"/1", "wanted"), put(prefix[:2]+"~", "between"))
	}
	o.From = new(w.tick())
	o.Until = o.From
	rows := map[string]bool{}
	for whole := false; !whole; {
		r := w.read(feed, o)
		for b, err := range r.Batches(testContext(t)) {
			for row := range must(b, err).All() {
				if rows[string(row.Key)] || string(row.Value) != "wanted" {
					t.Fatalf("the row %.8q has come twice, or is not wanted", row.Key)
				}
				rows[string(row.Key)] = true
			}
			if whole = b.Checkpoint != nil; whole || len(b.Rows) > 0 {
				break
			}
		}
		o.History = r.History()
		r.Close()
	}
	if len(rows) != client.MaxPrefixes {
		t.Errorf("%d rows have come", len(rows))
	}
}

func TestRollingSnapshotIsNotResumedAcrossALossOfRanges(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed := w.dial(client.Config{AcceptLoss: []string{"lost"}}, w.startRolling(1))
	began := w.tick()
	for _, across := range []bool{true, false} {
		r := w.read(feed, client.Options{From: &began, Rolling: true})
		for r.Checkpoint() == began {
			must(r.Next(testContext(t)))
		}
		if end := w.tick(); across {
			w.locked(func() { w.lineage = w.lineage.Lose(&pb.Loss{Id: "lost", Until: uint64(end), OfRanges: true}, 0) })
		}
		resumed, err := feed.Read(testContext(t), client.Options{From: new(r.Checkpoint()), History: r.History()})
		if err == nil {
			resumed.Close()
		}
		if across && !errors.As(err, new(*client.HistoryDivergedError)) || !across && err != nil {
			t.Errorf("a snapshot that began before the recovery (%t) got %v", across, err)
		}
	}
}
