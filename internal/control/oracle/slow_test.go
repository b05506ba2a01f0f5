package oracle

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAnOracleWhoseDiskAloneIsSlowGivesUpTheLeadAndItsEpoch(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var peers []string
	for range 3 {
		peer, release, err := cluster.ReserveAddress()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(release)
		peers = append(peers, peer)
	}
	var nodes []*quorum.Quorum
	var slow [3]atomic.Bool
	for i, peer := range peers {
		delay := 300 * time.Millisecond
		nodes = append(nodes, runQuorum(t, quorum.Config{Address: peer, Peers: peers, PeerListen: peer, WatchDisk: func() func() {
			if slow[i].Load() {
				delay += 50 * time.Millisecond // So that it comes to stand out on a crowded machine too.
				sleep.For(ctx, delay)
			}
			return func() {}
		}}))
	}
	for _, q := range nodes {
		if err := q.Sync(ctx); err != nil {
			t.Fatal(err)
		}
	}
	leader := -1
	for leader < 0 {
		if leader = slices.IndexFunc(nodes, (*quorum.Quorum).Leads); !sleep.For(ctx, watchInterval) {
			t.Fatal("no node leads")
		}
	}

	// The term is not served, so nothing but the disk can end it. The record names another holder, which is always heard.
	o := New(Config{Quorum: nodes[leader], Address: peers[leader], Log: slog.New(slog.DiscardHandler)})
	err := o.record.Update(ctx, func(r *pb.OracleRecord) error {
		r.Epoch, r.Holder = 1, "127.0.0.1:1"
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	o.heard = time.Now().Add(time.Hour)
	held, depose := context.WithCancelCause(ctx)
	defer depose(nil)
	o.term.Store(&term{depose: depose})
	slow[leader].Store(true)
	running.Go(func() { o.Run(ctx, func(context.Context) {}) })
	<-held.Done()
	if why := context.Cause(held); !errors.Is(why, errSlowDisk) {
		t.Fatalf("it has kept its place: %v", why)
	}
	if nodes[leader].Leads() {
		t.Error("it still leads etcd, and so would claim the next epoch")
	}
}
