package tikv

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/transport"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func (*store) Receiver() *transport.Receiver { return &transport.Receiver{} }

func (s *store) SendSoon(sender Sender, bell chan<- struct{}) {
	go func() {
		if !sender.TrySend() {
			s.RingSoon(bell)
		}
	}()
}

type sockets struct{ net.Listener }

func (l sockets) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return rpc.NewSocket(conn.(*net.TCPConn)), nil
}

// A caller has one connection of the commit call.
type caller struct {
	*testing.T
	net.Conn
	in *bufio.Reader
}

func (s *store) call(t *testing.T) caller {
	s.dial(t)
	s.server.cfg.Connection = func(ctx context.Context) net.Conn { return ctx.Value(sockets{}).(net.Conn) }
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.server.ServeCommits(w, r, s, func(context.Context) {}); err != nil {
			t.Error(err)
		}
	}))
	web.Listener = sockets{web.Listener}
	web.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, sockets{}, c) }
	web.Start()
	t.Cleanup(web.Close)
	conn, err := net.Dial("tcp", web.Listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	c := caller{t, conn, bufio.NewReader(conn)}
	fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", commitcall.Path, commitcall.Protocol)
	response, err := http.ReadResponse(c.in, nil) //nolint:bodyclose // It has none.
	if check(t, err); response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(response.Status)
	}
	return c
}

func frameOf(id uint64, kind commitcall.Kind, body []byte) []byte {
	frame := append(commitcall.BeginFrame(nil, id, kind), body...)
	commitcall.EndFrame(frame)
	return frame
}

func partOf(id uint64, valueBytes int) []byte {
	key := []byte("k")
	return frameOf(id, commitcall.Part, commitcall.AppendPart(nil, nil, timestamp.TS(id), sequence.Blind, [][]byte{key}, 0, []*kvrpcpb.Mutation{{Key: key, Value: make([]byte, valueBytes)}}))
}

func (c caller) next() (id uint64, outcome commitcall.Outcome, body []byte) {
	c.Helper()
	var length uint32
	check(c, binary.Read(c.in, binary.BigEndian, &length))
	frame := make([]byte, length)
	_, err := io.ReadFull(c.in, frame)
	check(c, err)
	id, outcome, body, _ = commitcall.SplitFrame[commitcall.Outcome](frame)
	return id, outcome, body
}

func TestEachEndOfAPartHasItsOutcome(t *testing.T) {
	ends := []struct {
		reply any
		err   error
		want  commitcall.Outcome
	}{
		{&kvrpcpb.PrewriteResponse{OnePcCommitTs: 77}, nil, commitcall.Committed},
		{txn.Dropped(), nil, commitcall.Dropped},
		{txn.Unavailable(), nil, commitcall.NoSession},
		{txn.BeginAgain(txn.ErrRestarted), nil, commitcall.Restarted},
		{&kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Locked: &kvrpcpb.LockInfo{}}}}, nil, commitcall.Locked},
		{&kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Conflict: &kvrpcpb.WriteConflict{}}}}, nil, commitcall.Conflict},
		{nil, replica.ErrShed, commitcall.Overloaded},
		{nil, replica.ErrOverloaded, commitcall.Busy},
		{nil, replica.ErrTooLarge, commitcall.Refused},
		{nil, &replica.NotLeaderError{}, commitcall.Misrouted},
		{nil, txn.ErrInDoubt, commitcall.Unknown},
		{nil, txn.ErrForgotten, commitcall.Forgotten},
		{nil, txn.ErrCommittedApart, commitcall.Forgotten},
	}
	s := newStore()
	s.limits.RefusalDelay = time.Millisecond
	s.keep = func(req *replica.Request) bool {
		end := ends[req.Command.Start-1]
		req.Done(end.reply, end.err)
		return true
	}
	c := s.call(t)
	for i := range ends {
		_, err := c.Write(partOf(uint64(i+1), i*10_000))
		check(t, err)
	}
	for range ends {
		id, outcome, body := c.next()
		if end := ends[id-1]; outcome != end.want || outcome == commitcall.Committed && binary.BigEndian.Uint64(body) != 77 {
			t.Errorf("%+v has the outcome %d, with %q", end, outcome, body)
		}
	}
	for kind, want := range map[commitcall.Kind]commitcall.Outcome{commitcall.Ping: commitcall.Answered, 4: commitcall.Unknown} { // 4 is a two-phase commit.
		_, err := c.Write(frameOf(9, kind, nil))
		if _, outcome, _ := c.next(); err != nil || outcome != want {
			t.Errorf("a request of kind %d has the outcome %d: %v", kind, outcome, err)
		}
	}
	c.Close()
	s.awaitNothingHeld(t)
}

func TestPartsBeyondAConnectionsRoomAreRefusedAsBusy(t *testing.T) {
	s := newStore()
	s.silent, s.limits.RefusalDelay, s.limits.Of[beginnings].Connection = true, time.Millisecond, 10*callBytes
	c := s.call(t)
	for id := range uint64(100) {
		_, err := c.Write(partOf(id+1, 1))
		check(t, err)
	}
	for range 90 {
		if _, outcome, _ := c.next(); outcome != commitcall.Busy || s.submitted.Load() > 10 {
			t.Fatalf("a part has the outcome %d, and the store has %d", outcome, s.submitted.Load())
		}
	}
}

func TestAConnectionThatBreaksTheCallsRulesIsClosedAndLeavesNothingHeld(t *testing.T) {
	tooLong := binary.BigEndian.AppendUint32(nil, commitcall.MaxRequestBytes+1)
	for name, sent := range map[string][]byte{
		"short": {0, 0, 0, 1, 0}, "malformed": frameOf(1, commitcall.Part, []byte("x")), "too long": tooLong, "half sent": partOf(1, 100_000)[:50_000], "unread": nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStore()
			s.limits.Stall, s.limits.PressedStall, s.limits.RefusalDelay = 200*time.Millisecond, 100*time.Millisecond, time.Millisecond
			c := s.call(t)
			_, err := c.Write(sent)
			for check(t, err); sent == nil && err == nil; {
				_, err = c.Write(frameOf(1, commitcall.Get, nil))
			}
			_, _ = io.Copy(io.Discard, c) // It ends with the connection.
			s.awaitNothingHeld(t)
		})
	}
}
