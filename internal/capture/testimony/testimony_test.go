package testimony

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func batchAt(fence timestamp.TS) *sequence.Batch {
	b := &sequence.Batch{Timeline: 1, After: fence - 2, Fence: fence}
	b.Add(sequence.Name{Start: fence - 2}, fence-1, []sequence.Serial{{Store: 1, Incarnation: 1, Number: uint64(fence)}})
	return b
}

func TestOpenStampsReachTheDiskOnlyInASilenceOrAtAStopAndOutliveARestart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var resolved atomic.Uint64
		var offered atomic.Pointer[[]uint64]
		start := func() (k *Keeper, stop func()) {
			offered.Store(new([]uint64))
			k = Open(Config{
				Dir: dir, Bytes: 1 << 20, Log: slog.New(slog.DiscardHandler), Resolved: func() timestamp.TS { return timestamp.TS(resolved.Load()) },
				Offer: func(_ context.Context, open []*pb.DecisionBatch) {
					var fences []uint64
					for _, b := range open {
						fences = append(fences, b.Fence)
					}
					offered.Store(&fences)
				},
			})
			ctx, cancel := context.WithCancel(t.Context())
			go k.Run(ctx)
			return k, func() { cancel(); synctest.Wait() }
		}
		expect := func(onDisk bool, fences ...uint64) {
			t.Helper()
			if _, err := os.Stat(filepath.Join(dir, FileName)); (err == nil) != onDisk || !slices.Equal(*offered.Load(), fences) {
				t.Fatalf("it has offered %v, and of its file: %v", *offered.Load(), err)
			}
		}
		k, stop := start()
		for fence := timestamp.TS(10); fence <= 200; fence += 10 {
			k.Add(batchAt(fence))
			resolved.Store(uint64(fence - 10))
			time.Sleep(lookInterval / 3)
		}
		expect(false)
		time.Sleep(3 * lookInterval)
		expect(true, 200)

		k.Add(batchAt(210))
		stop()
		_, stop = start()
		defer stop()
		time.Sleep(3 * lookInterval)
		expect(true, 200, 210)
		resolved.Store(210)
		time.Sleep(2 * lookInterval)
		expect(false, 200, 210)
	})
}

func FuzzFile(f *testing.F) {
	k := &Keeper{cfg: Config{Dir: f.TempDir()}}
	if err := k.save([]*pb.DecisionBatch{batchAt(10).Proto()}); err != nil {
		f.Fatal(err)
	}
	saved, _ := os.ReadFile(k.path())
	f.Add(saved)
	f.Add(saved[:len(saved)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, FileName), data, 0o600); err != nil {
			t.Fatal(err)
		}
		k := Open(Config{Dir: dir, Bytes: 1 << 20, Log: slog.New(slog.DiscardHandler)})
		if whole := slices.Equal(data, saved); whole && len(k.batches) != 1 || !whole && len(data) < len(saved) && len(k.batches) > 0 {
			t.Fatalf("%d batches were read", len(k.batches))
		}
	})
}
