package hostile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/capture"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/store"
)

// A site has three ranges and some history. A node that ends, or panics in a
// handler, ends the test's process.
type site struct {
	nodes  []*node.Node // Control, a capture node, and the stores.
	admin  *client.Admin
	before client.Timestamp // All the history is above this.
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// panics turns the panics that net/http recovers back into panics.
type panics struct{ slog.Handler }

func (panics) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelError }

func (panics) Handle(_ context.Context, r slog.Record) error {
	if strings.Contains(r.Message, "panic") {
		panic(r.Message)
	}
	return nil
}

func start(f *testing.F) *site {
	s := &site{}
	run := func(role string, serve func(context.Context, *node.Node) error) {
		n, err := node.Open(node.Config{Role: role, Data: f.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(panics{slog.DiscardHandler})})
		check(f, err)
		s.nodes = append(s.nodes, n)
		var running sync.WaitGroup
		running.Go(func() {
			if err := serve(f.Context(), n); f.Context().Err() == nil {
				panic(fmt.Sprintf("a %s node has ended: %v", role, err))
			}
		})
		f.Cleanup(func() { running.Wait(); n.Close() })
	}
	run("control", func(ctx context.Context, n *node.Node) error { return control.Run(ctx, n, control.Config{}) })
	controls := []string{s.nodes[0].Addr}
	run("capture", func(ctx context.Context, n *node.Node) error {
		return capture.Run(ctx, n, capture.Config{Control: controls, Memory: 128 << 20, Disk: capture.MinDisk})
	})
	for range 3 {
		run("store", func(ctx context.Context, n *node.Node) error {
			return store.Run(ctx, n, store.Config{Control: controls, Fatal: func(err error) { panic(err) }})
		})
	}

	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	var err error
	s.admin, err = client.NewAdmin(client.AdminConfig{Control: controls})
	check(f, err)
	f.Cleanup(s.admin.Close)
	status, err := s.admin.WaitReady(ctx, 3, 1)
	check(f, err)
	s.before = status.Now
	check(f, s.admin.Split(ctx, []byte("b"), []byte("m")))
	db, err := kv.Open(ctx, kv.Config{Control: controls})
	check(f, err)
	defer db.Close()
	for _, key := range []string{"a", "k", "k", "z"} {
		txn, err := db.Begin()
		check(f, err)
		check(f, errors.Join(txn.Set([]byte(key), []byte("v")), txn.Commit(ctx)))
	}
	return s
}
