package capture

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/capture/join"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A tally reads a feed in the background.
type tally struct {
	mu         sync.Mutex
	keys       []string
	checkpoint client.Timestamp
}

func (s *site) tally(o client.Options) *tally {
	r, err := s.feed.Read(s.ctx, o)
	s.must(err)
	got := new(tally)
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(s.ctx)
	s.Cleanup(func() { cancel(); wg.Wait(); r.Close() })
	wg.Go(func() {
		for batch, err := range r.Batches(ctx) {
			if err != nil && ctx.Err() == nil {
				s.Error(err)
			}
			got.mu.Lock()
			for c := range batch.Changes.Records() {
				got.keys = append(got.keys, string(c.Key()))
			}
			if batch.Checkpoint != nil {
				got.checkpoint = batch.Checkpoint.TS
			}
			got.mu.Unlock()
		}
	})
	return got
}

func (got *tally) reaches(ts client.Timestamp) bool {
	got.mu.Lock()
	defer got.mu.Unlock()
	return got.checkpoint >= ts
}

// within reports whether something comes true before ctx ends.
func within(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

func (s *site) await(what string, holds func() bool) {
	if s.Helper(); !within(s.ctx, holds) {
		s.Fatal("gave up waiting for", what)
	}
}

func (s *site) status() (line adminapi.Capture) {
	if status, err := s.admin.Status(s.ctx); err == nil && len(status.Captures) > 0 {
		line = status.Captures[0]
	}
	return line
}

func TestTheJoinTakesTheFeedPastFrozenStoresButNotTheFeedsThatNeedThem(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Captures: 2, Shards: 2, DecisionLog: adminapi.LogOn})
	s := siteOf(t, c)
	db, err := kv.Connect(s.ctx, kv.Config{Control: c.ControlAddrs()})
	s.must(err)
	defer db.Close()
	from := s.now()
	plain := s.tally(client.Options{From: &from})
	held := map[string]*tally{"before": s.tally(client.Options{From: &from, Before: true}), "confirmed": s.tally(client.Options{From: &from, Confirmed: true})}

	// The join is blind for a while after the start, and after any long stall of the machine.
	var frozenAt client.Timestamp
	for passed := false; !passed; {
		for range 30 {
			s.keys = append(s.keys, fmt.Sprintf("k%06d", len(s.keys)))
			_, err := db.Write(s.ctx, kv.Write{Key: []byte(s.keys[len(s.keys)-1]), Value: []byte("v")})
			s.must(err)
			sleep.For(s.ctx, 100*time.Millisecond)
		}
		for _, n := range c.Stores {
			n.Pause()
		}
		frozenAt = s.now()
		ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
		passed = within(ctx, func() bool { line := s.status(); return plain.reaches(frozenAt) && line.Joined >= frozenAt })
		cancel()
		for name, feed := range held {
			if feed.reaches(frozenAt) {
				t.Errorf("the feed %q has passed the stores", name)
			}
		}
		if line := s.status(); line.Checkpoint >= frozenAt {
			t.Errorf("control is told that the stores are at %s, after they froze at %s", line.Checkpoint, frozenAt)
		}
		for _, n := range c.Stores {
			n.Resume()
		}
	}
	held["plain"] = plain
	for name, feed := range held {
		if s.await(name, func() bool { return feed.reaches(frozenAt) }); !slices.Equal(feed.keys, s.keys) {
			t.Errorf("the feed %q has %q, and not the %d keys written", name, feed.keys, len(s.keys))
		}
	}

	for _, n := range c.Captures {
		s.must(os.WriteFile(filepath.Join(n.Dir, alarmFile), nil, 0o600))
		s.must(n.Restart())
	}
	s.await("the status to show the record", func() bool { return s.status().BrokenPromise })
	if out, err := c.RunVerb(s.ctx, "status"); !strings.Contains(string(out.Stdout), "BROKEN") {
		t.Errorf("the status is %+v, %v", out, err)
	}
}

func TestADifferenceOutlivesTheProcessAndTakesWhatWasJoinedOutOfTheLog(t *testing.T) {
	const joinedTo = timestamp.TS(20)
	for name, checkpoint := range map[string]timestamp.TS{"in shadow": 0, "on": joinedTo} {
		t.Run(name, func(t *testing.T) {
			log, dir := slog.New(slog.DiscardHandler), t.TempDir()
			start := func() *joinKeeper {
				n := &node.Node{Log: log, Metrics: prometheus.NewRegistry()}
				return newJoinKeeper(Config{}, n, nil, newAlarm(dir, n.Metrics))
			}
			s, err := shard.Open(Config{Memory: MinMemory, Disk: MinDisk}.shard(vfs.NewMem(), "feed", timeline.Chain{}.Begin(1, 0), log))
			if err != nil {
				t.Fatal(err)
			}
			s.Restart(10)
			if err := s.Add(t.Context(), change.Block{}.Append(change.Change{TS: 15, Key: []byte("k")})); err != nil {
				t.Fatal(err)
			}
			s.RunAhead(joinedTo)

			k := start()
			for _, ended := range []bool{true, false} {
				cfg := k.config(s, func(context.Context) bool { return ended })
				if err := cfg.Differs(t.Context(), &join.Difference{TS: 15, Frontier: 12, Position: joinedTo}, checkpoint); err != nil {
					t.Fatal(err)
				}
				next, restarted := k.config(s, nil).Decisions != nil, start().config(s, nil).Decisions != nil
				if next != ended || restarted != ended || k.alarm.rings() == ended {
					t.Errorf("with the timeline ended %t, the next subscriber joins %t, the next process %t, and the alarm rings %t", ended, next, restarted, k.alarm.rings())
				}
			}
			if gapEnd := s.ReadLog(10, 0, make([]byte, 0, 1<<10)).GapEnd; gapEnd != checkpoint {
				t.Errorf("the log has a gap up to %d, want %d", gapEnd, checkpoint)
			}
		})
	}
}
