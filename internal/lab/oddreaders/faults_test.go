//go:build integration

package oddreaders

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// adminTimeout ends a call to a cluster that a fault has stopped.
const adminTimeout = 5 * time.Second

// A fault has healed by the time that it returns.
type fault struct {
	name string // Empty if it is too frequent to log.
	do   func(*world, context.Context, *rand.Rand)
}

// A series is faults that come one at a time, after pauses of up to gap.
type series struct {
	gap    time.Duration
	faults []fault
}

var faults = []series{
	{400 * time.Millisecond, []fault{{"", (*world).reshape}}},
	{7 * time.Second, []fault{{"spoil capture's files", (*world).spoil}, {"force the horizon", (*world).collect}}},
	{7 * time.Second, []fault{
		{"kill a capture node", (*world).killCapture},
		{"kill a store", (*world).killStore},
		{"begin a timeline", (*world).killAll},
		{"pause a node", (*world).pauseOne},
		{"pause a quorum", (*world).pauseQuorum},
	}},
}

func (w *world) inflict(ctx context.Context, r *rand.Rand, s series) {
	for sleep.For(ctx, upTo(r, s.gap)) {
		f := pick(r, s.faults...)
		if f.name != "" {
			w.t.Logf("%s: %s", time.Now().Format("15:04:05.000"), f.name)
		}
		call, cancel := context.WithTimeout(ctx, adminTimeout)
		f.do(w, call, r)
		cancel()
	}
}

// reshape ignores errors, since it often asks for what cannot be done.
func (w *world) reshape(ctx context.Context, r *rand.Rand) {
	switch key := []byte(randomKey(r)); r.IntN(5) {
	case 0:
		_ = w.admin.Split(ctx, key, []byte(randomKey(r)))
	case 1, 2:
		_, _ = w.admin.Merge(ctx, key)
	case 3:
		_, _ = w.admin.Move(ctx, key, 0, 0)
	case 4:
		_, _ = w.admin.Transfer(ctx, key, 0)
	}
}

func (w *world) collect(ctx context.Context, r *rand.Rand) {
	if horizon, err := w.admin.ForceGC(ctx, timestamp.TS(w.latest.Load()).Add(-upTo(r, 30*time.Second))); err == nil {
		w.floor.Store(max(w.floor.Load(), uint64(horizon)))
	}
}

// spoil flips, cuts or deletes a few files of a running node. It ignores errors, since the node deletes files too.
func (w *world) spoil(_ context.Context, r *rand.Rand) {
	var paths []string
	_ = filepath.WalkDir(filepath.Join(pick(r, w.nodes.Captures...).Dir, "feed"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	for range min(len(paths), 4) {
		path := pick(r, paths...)
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			continue
		}
		if info, err := f.Stat(); err == nil {
			switch at, b := r.Int64N(info.Size()+1), []byte{0}; r.IntN(3) {
			case 0:
				if _, err := f.ReadAt(b, at); err == nil {
					_, _ = f.WriteAt([]byte{b[0] ^ 4}, at)
				}
			case 1:
				_ = f.Truncate(at)
			case 2:
				os.Remove(path)
			}
		}
		f.Close()
	}
}

func (w *world) killCapture(_ context.Context, r *rand.Rand) {
	w.kill(upTo(r, pick(r, time.Second, time.Second, time.Second, 13*time.Second)), pick(r, w.nodes.Captures...))
}

func (w *world) killStore(_ context.Context, r *rand.Rand) {
	w.kill(upTo(r, 3*time.Second), pick(r, w.nodes.Stores...))
}

func (w *world) killAll(_ context.Context, r *rand.Rand) {
	w.kill(0, pick(r, w.nodes.Controls, w.nodes.Controls, w.nodes.Stores, w.nodes.Nodes())...)
}

func (w *world) kill(down time.Duration, nodes ...*cluster.Node) {
	for _, n := range nodes {
		if err := n.Crashed(); err != nil {
			w.t.Error(err) // The restart would hide it.
		}
		n.Kill()
	}
	time.Sleep(down)
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			w.t.Error(err)
		}
	}
}

func (w *world) pauseOne(_ context.Context, r *rand.Rand) {
	pause(upTo(r, 5*time.Second), pick(r, pick(r, w.nodes.Captures, w.nodes.Stores)...))
}

func (w *world) pauseQuorum(_ context.Context, r *rand.Rand) {
	stores := w.nodes.Stores
	i := r.IntN(len(stores))
	pause(upTo(r, 8*time.Second), stores[i], stores[(i+1)%len(stores)])
}

func pause(length time.Duration, nodes ...*cluster.Node) {
	for _, n := range nodes {
		n.Pause()
		defer n.Resume()
	}
	time.Sleep(length)
}
