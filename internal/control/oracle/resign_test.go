package oracle

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// startLeader runs the etcd of three control nodes until the test ends, and returns the one that leads.
func startLeader(ctx context.Context, t *testing.T) *quorum.Quorum {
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
	for _, peer := range peers {
		nodes = append(nodes, runQuorum(t, quorum.Config{Address: peer, Peers: peers, PeerListen: peer}))
	}
	for _, q := range nodes { // A node that is still starting may have the others change their leader.
		if err := q.Sync(ctx); err != nil {
			t.Fatal(err)
		}
	}
	for sleep.For(ctx, watchInterval) {
		if i := slices.IndexFunc(nodes, (*quorum.Quorum).Leads); i >= 0 {
			return nodes[i]
		}
	}
	t.Fatal("no node leads")
	return nil
}

// Only etcd's leader claims an epoch. The writes hang in front of etcd, since one whose database hangs may lose its lead by itself.
func TestAnOracleThatCannotWriteItsMarkPassesOnTheLead(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	q := startLeader(ctx, t)
	o := New(Config{Quorum: q, Log: slog.New(slog.DiscardHandler), Dial: func(string) (*grpc.ClientConn, error) {
		return nil, errors.New("the peers run no oracle")
	}})

	hanging, ended := make(chan struct{}), make(chan struct{})
	hang := sync.OnceFunc(func() {
		close(hanging)
		<-ended
	})
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(ended)
	writer.Go(func() {
		_ = o.record.Update(ctx, func(*pb.OracleRecord) error {
			hang()
			return errDeposed
		})
	})
	select {
	case <-hanging:
	case <-ctx.Done():
		t.Fatal("the write never began")
	}

	// A busy machine can make a hand-over miss its time, so the oracle has several terms for it.
	for epoch := uint64(1); q.Leads(); epoch++ {
		if epoch > 10 {
			t.Fatal("it has resigned ten times, and still leads etcd")
		}
		o.serve(ctx, newTerm(o, epoch, clock{}), func(context.Context) {})
	}
}
