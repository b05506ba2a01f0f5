package oracle

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A mirror answers an oracle's rounds with that same oracle.
type mirror struct {
	pb.UnimplementedControlPeerServer
	oracle *Oracle
}

func (m mirror) Confirm(stream pb.ControlPeer_ConfirmServer) error { return m.oracle.Confirm(stream) }

// Every peer's address leads back to the oracle, as when they advertise its own. It could not tell that it had been replaced.
func TestAnOracleThatHearsOnlyItselfAnswersNothingAndResigns(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := rpc.Dial(listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	o := New(Config{Quorum: startLeader(ctx, t), Log: slog.New(slog.DiscardHandler), Dial: func(string) (*grpc.ClientConn, error) { return conn, nil }})
	var wg sync.WaitGroup
	defer wg.Wait()
	server := grpc.NewServer()
	defer server.Stop()
	pb.RegisterControlPeerServer(server, mirror{oracle: o})
	wg.Go(func() { _ = server.Serve(listener) })

	var held *term
	for held == nil && ctx.Err() == nil {
		held, _ = o.claim(ctx, o.record.Local().Epoch) // On a busy machine, a claim may miss its time.
	}
	o.serve(ctx, held, func(context.Context) {
		wg.Go(func() {
			if ts, err := o.NextHere(ctx, 1); err == nil {
				t.Errorf("it handed out %s", ts)
				cancel()
			}
		})
	})
	if ctx.Err() != nil {
		t.Error("it did not resign")
	}
}
