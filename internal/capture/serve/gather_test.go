package serve

import (
	"context"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A readyCursor has all its batches ready, and uses one buffer for them as a real one does.
type readyCursor struct {
	batches []cursor.Batch
	buf     change.Block
}

func (c *readyCursor) Next(context.Context) (cursor.Batch, error) {
	if len(c.batches) == 0 {
		return cursor.Batch{}, io.EOF
	}
	b := c.batches[0]
	c.batches, c.buf = c.batches[1:], append(c.buf[:0], b.Changes...)
	b.Changes = c.buf
	return b, nil
}

func (*readyCursor) HeldBy() *cursor.Blocker { return nil }
func (*readyCursor) Close()                  {}

func TestBatchesThatAreReadyShareALookupButNoChangeOvertakesACheckpoint(t *testing.T) {
	synctest.Test(t, testGather) // Its clock stands still, so maxGatherTime never passes.
}

func testGather(t *testing.T) {
	batch := func(checkpoint timestamp.TS, count uint64, stamps ...timestamp.TS) cursor.Batch {
		b := cursor.Batch{Checkpoint: checkpoint, Sum: change.Sum{Count: count}}
		for _, ts := range stamps {
			b.Changes = b.Changes.Append(change.Change{TS: ts, Key: []byte("k")})
		}
		return b
	}
	f := &feed{Server: &Server{wideGathers: semaphore.NewWeighted(1)}, askedStores: true, hold: func(int) func() { return func() {} }}
	g := &gatherer{feed: f, Cursor: &readyCursor{batches: []cursor.Batch{batch(1, 1, 1), batch(2, 0), batch(3, 1, 3), batch(0, 0, 4), batch(0, 0, 4), batch(5, 3, 4)}}}
	for _, want := range []cursor.Batch{batch(3, 2, 1, 3), batch(5, 3, 4, 4, 4)} {
		if got, err := g.Next(t.Context()); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v and %v, want %v", got, err, want)
		}
	}
	if _, err := g.Next(t.Context()); !errors.Is(err, io.EOF) {
		t.Fatalf("the end was reported as %v", err)
	}
}

// A reader may hang up when a batch takes seconds. It gains only what the checkpoints before that batch have covered.
func TestBatchesGrowOnlyAsFarAsEarlierCheckpointsHaveCovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog := &readyCursor{}
		for ts := timestamp.TS(1); ts <= 2000; ts++ {
			backlog.batches = append(backlog.batches, cursor.Batch{Checkpoint: ts, Changes: change.Block{}.Append(change.Change{TS: ts, Value: make([]byte, 1000)})})
		}
		f := &feed{Server: &Server{wideGathers: semaphore.NewWeighted(1)}, askedStores: true}
		g := &gatherer{feed: f, Cursor: backlog}
		one, covered, largest := len(backlog.batches[0].Changes), 0, 0
		for len(backlog.batches) > 0 {
			b, err := g.Next(t.Context())
			if err != nil || len(b.Changes) > max(gatherBytes, covered)+one {
				t.Fatalf("after %d bytes came a batch of %d, and %v", covered, len(b.Changes), err)
			}
			covered, largest = covered+len(b.Changes), max(largest, len(b.Changes))
		}
		if largest < wideGatherBytes {
			t.Errorf("batches grew only to %d bytes", largest)
		}
	})
}
