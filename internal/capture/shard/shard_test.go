package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const diskBytes = 16 << 10

func open(t *testing.T, fs vfs.FS) *Shard {
	t.Helper()
	s, err := Open(Config{
		FS: fs, Dir: "feed", BlockBytes: 256, PendingBytes: 2 << 10, IndexBytes: 1 << 20, TailBytes: 1 << 10,
		DiskBytes: diskBytes, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	s.Restart(max(s.Head(), 1))
	return s
}

func put(ts timestamp.TS) change.Block {
	return change.Block{}.Append(change.Change{TS: ts, Key: fmt.Append(nil, ts), Value: make([]byte, 40)})
}

func diskUsed(t *testing.T, fs vfs.FS) (bytes int64) {
	for _, dir := range []string{"feed/log", "feed/spill"} {
		names, err := fs.List(dir)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range names {
			info, err := fs.Stat(dir + "/" + name)
			if err != nil {
				t.Fatal(err)
			}
			bytes += info.Size()
		}
	}
	return bytes
}

func TestLogAndSpillShareOneBudget(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	for ts := timestamp.TS(2); ts < 3000; ts++ {
		if stuck := ts%1000 > 500; !stuck {
			s.Advance(ts - 1)
		}
		if err := errors.Join(s.Add(t.Context(), put(ts)), s.Spill(), s.Seal(), s.Flush()); err != nil {
			t.Fatal(err)
		}
		if used := diskUsed(t, fs); used > diskBytes {
			t.Fatalf("%d bytes on disk at %d", used, ts)
		}
	}
	if stats := s.Stats(); stats.Losses == 0 || stats.Pending.Disk == 0 {
		t.Errorf("the spill never filled: %+v", stats)
	}
	if open(t, fs); diskUsed(t, fs) > diskBytes-s.Stats().Pending.Disk {
		t.Error("a restart kept the spill")
	}
}

func TestStreamsThatAreAheadWaitForASpillWhenMemoryIsFull(t *testing.T) {
	s := open(t, vfs.NewMem())
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for ts := timestamp.TS(2); s.Add(ended, put(ts)) == nil; ts++ {
		if held := s.Stats().Pending.Chunks; held > 2*s.cfg.PendingBytes {
			t.Fatalf("intake goes on with %d bytes waiting", held)
		}
	}
	if err := s.Add(ended, put(2)); err != nil {
		t.Errorf("a stream that is behind had to wait too: %v", err)
	}
	if err := errors.Join(s.Spill(), s.Add(ended, put(1000))); err != nil {
		t.Errorf("after a spill: %v", err)
	}
}

func TestFailingDiskHoldsNoReaderBackAndStopsTheShardWithAdvice(t *testing.T) {
	for _, failing := range []string{"feed/log/", "feed/spill/"} {
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, failing) {
				return errorfs.ErrInjected
			}
			return nil
		})))
		for ts := timestamp.TS(2); s.Stats().Pending.Chunks <= s.cfg.PendingBytes*9/8; ts++ {
			if err := s.Add(t.Context(), put(ts)); err != nil {
				t.Fatal(err)
			}
		}
		s.Advance(2)
		if err := s.Seal(); err != nil || s.ReadLog(1, 0, nil).Frame.Sum.Count != 1 {
			t.Errorf("a seal needed the disk: %v", err)
		}
		if err := s.Run(t.Context()); !errors.Is(err, errorfs.ErrInjected) || !strings.Contains(err.Error(), "--disk") {
			t.Errorf("with %s failing: %v", failing, err)
		}
	}
}

func TestWhatTheJoinHasSealedIsNotConfirmedByARestart(t *testing.T) {
	cfg := open(t, vfs.NewMem()).cfg
	cfg.FS, cfg.Timelines = vfs.NewMem(), timeline.Chain{}.Begin(1, 0).Raise(3, 30)
	start := func() *Shard {
		s, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		s.Restart(max(s.Head(), 1))
		return s
	}
	s := start()
	s.Advance(5)
	s.RunAhead(20)
	if err := errors.Join(s.Add(t.Context(), put(15)), s.Seal()); err != nil {
		t.Fatal(err)
	}
	if s.Restart(20); s.Confirmed(20) != 5 {
		t.Errorf("a new subscription has confirmed up to %d", s.Confirmed(20))
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if s = start(); s.Head() != 20 || s.Confirmed(20) != 3 || s.Confirmed(21) != 21 {
		t.Errorf("a new process has a log up to %d, and has confirmed up to %d, or %d once a store has spoken", s.Head(), s.Confirmed(20), s.Confirmed(21))
	}
}
