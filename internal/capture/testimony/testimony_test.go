package testimony

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func batchAt(fence timestamp.TS) *sequence.Batch {
	b := &sequence.Batch{Timeline: 1, After: fence - 2, Fence: fence}
	b.Add(sequence.Name{Start: fence - 2}, fence-1, []sequence.Serial{{Store: 1, Incarnation: 1, Number: uint64(fence)}})
	return b
}

// A node is one process with a Keeper. It notes the fences that it has passed to the join, and those that it last offered.
type node struct {
	*testing.T
	in       chan *sequence.Batch
	resolved atomic.Uint64
	stop     func()

	mu              sync.Mutex
	joined, offered []uint64
}

func start(t *testing.T, files vfs.FS, bytes int) *node {
	n := &node{T: t, in: make(chan *sequence.Batch)}
	k := Open(Config{
		FS: files, Dir: "/", Bytes: bytes, Log: slog.New(slog.DiscardHandler), Resolved: func() timestamp.TS { return timestamp.TS(n.resolved.Load()) },
		Offer: func(_ context.Context, open []*pb.DecisionBatch) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.offered = nil
			for _, b := range open {
				n.offered = append(n.offered, b.Fence)
			}
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	running.Go(func() {
		k.Follow(func(add func(*sequence.Batch)) {
			for b := range n.in {
				add(b)
			}
		}, func(b *sequence.Batch) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.joined = append(n.joined, uint64(b.Fence))
		})
	})
	n.stop = func() { cancel(); close(n.in); running.Wait(); k.Close() }
	return n
}

func (n *node) add(fences ...timestamp.TS) {
	for _, fence := range fences {
		n.in <- batchAt(fence)
		synctest.Wait()
	}
}

func (n *node) expect(what string, got *[]uint64, want ...uint64) {
	n.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.Equal(*got, want) {
		n.Errorf("it has %s %v, want %v", what, *got, want)
	}
}

func TestEveryStampThatTheJoinHasHadOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		files, slow := vfs.NewCrashableMem(), make(chan struct{})
		var hangs atomic.Bool
		n := start(t, disk.Watch(files, disk.Hooks{BeforeSync: func() {
			if hangs.Load() {
				<-slow
			}
		}}), 1<<20)
		n.add(10, 20)
		hangs.Store(true)
		n.add(30)
		n.expect("joined", &n.joined, 10, 20)
		files = files.CrashClone(vfs.CrashCloneCfg{})
		close(slow)
		n.stop()

		n = start(t, files, 1<<20)
		defer n.stop()
		time.Sleep(3 * lookInterval)
		n.expect("offered", &n.offered, 10, 20)
		n.resolved.Store(10)
		time.Sleep(2 * lookInterval)
		n.expect("offered", &n.offered, 20)
		n.resolved.Store(20)
		time.Sleep((idleLooks + 2) * lookInterval)
		n.expect("offered", &n.offered)
		if _, err := files.Stat(DirName); err == nil {
			t.Error("the files have outlasted their use")
		}
		n.add(40)
		n.expect("joined", &n.joined, 40)
	})
}

func TestABatchThatCannotBeKeptIsNotJoined(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		failing := &errorfs.Toggle{Injector: errorfs.ErrInjected}
		n := start(t, errorfs.Wrap(vfs.NewMem(), failing), 2*batchAt(10).Bytes())
		defer n.stop()
		n.add(10, 20, 30)
		n.resolved.Store(20)
		n.add(40)
		n.expect("joined within its memory", &n.joined, 10, 20, 40)

		n.resolved.Store(40)
		failing.On()
		n.add(50)
		failing.Off()
		time.Sleep(retryAfter)
		n.add(60)
		n.expect("joined around a failure of its disk", &n.joined, 10, 20, 40, 60)
	})
}

// FuzzFile also shows that the file of an earlier release is taken over.
func FuzzFile(f *testing.F) {
	saved, _ := proto.Marshal(&pb.DecisionBatches{Batches: []*pb.DecisionBatch{batchAt(10).Proto()}})
	saved = binary.BigEndian.AppendUint32(saved, crc32.ChecksumIEEE(saved))
	f.Add(saved)
	f.Add(saved[:len(saved)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, earlierName), data, 0o600); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			k := Open(Config{FS: vfs.Default, Dir: dir, Bytes: 1 << 20, Log: slog.New(slog.DiscardHandler)})
			k.Close()
			if whole := slices.Equal(data, saved); whole && len(k.open) != 1 || !whole && len(data) < len(saved) && len(k.open) > 0 {
				t.Fatalf("%d batches were read", len(k.open))
			}
		}
	})
}
