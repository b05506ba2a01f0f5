package oracle

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// startQuorum runs a lone control node's etcd until the test ends.
func startQuorum(t *testing.T) *quorum.Quorum {
	q, err := quorum.Open(quorum.Config{
		Dir: t.TempDir(), Address: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler), Clock: time.Now,
		WatchDisk: func() func() { return func() {} }, Stuck: func() error { return nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := q.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	for deadline := time.Now().Add(time.Minute); q.Err() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(q.Err())
		}
	}
	return q
}

// oneRound is a holder that asks once, and hangs up.
type oneRound struct {
	pb.ControlPeer_ConfirmServer
	request *pb.ConfirmRequest
	reply   *pb.ConfirmResponse
}

func (r *oneRound) Recv() (*pb.ConfirmRequest, error) {
	if r.reply != nil {
		return nil, io.EOF
	}
	return r.request, nil
}

func (r *oneRound) Send(reply *pb.ConfirmResponse) error {
	r.reply = reply
	return nil
}

// The node that confirmed the successor has restarted, and the first to ask it is the old
// oracle, waking from a pause. The two are a majority, so only etcd's record can stop them.
func TestARestartedNodeDoesNotConfirmAnEpochThatHasASuccessorOnRecord(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	q := startQuorum(t)
	restarted := New(Config{Quorum: q})
	err := restarted.record.Update(ctx, func(r *pb.OracleRecord) error {
		r.Epoch = 2
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	deposed := &oneRound{request: &pb.ConfirmRequest{ClusterId: q.ClusterID(), Epoch: 1, Round: 1}}
	err = restarted.Confirm(deposed)
	if deposed.reply.GetEpoch() != 2 {
		t.Errorf("the holder of epoch 1 was told %v (%v)", deposed.reply, err)
	}
}
