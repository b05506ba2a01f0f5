package kv_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

type passing = func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error)

// onBothWires runs a test as a DB talks to today's stores, and as it talks to those that lack the commit call.
func onBothWires(t *testing.T, test func(*testing.T, site)) {
	for name, older := range map[string]bool{"the commit call": false, "older stores": true} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, cluster.Config{})
			s.older = older
			test(t, s)
		})
	}
}

// intercept has pass see all of a DB's requests, once it is set. It must come before the DB's first call.
func (s site) intercept(t *testing.T, db *kv.DB) (set func(pass passing)) {
	var current atomic.Pointer[passing]
	pass := func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
		if pass := current.Load(); pass != nil {
			return (*pass)(req, send)
		}
		return send()
	}
	db.TiKV().SetTiKVClient(wire{db.TiKV().GetTiKVClient(), pass})
	relays := map[string]string{}
	for _, store := range s.Stores {
		r := &relay{store: store.Addr(), pass: pass, older: s.older}
		relays[store.Addr()] = r.listen(t)
	}
	db.Detour(func(address string) string { return relays[address] })
	return func(pass passing) { current.Store(&pass) }
}

// A relay is a [wire] for the commit call. It loses a reply as a network does, by ending the connection.
type relay struct {
	store string
	pass  passing
	older bool
}

func (r *relay) listen(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	succeed(t, err)
	var workers sync.WaitGroup
	context.AfterFunc(t.Context(), func() { listener.Close() })
	t.Cleanup(workers.Wait)
	workers.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			workers.Go(func() { r.serve(t.Context(), conn) })
		}
	})
	return listener.Addr().String()
}

func (r *relay) serve(ctx context.Context, conn net.Conn) {
	var requests sync.WaitGroup
	defer requests.Wait()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	in := bufio.NewReader(conn)
	if _, err := http.ReadRequest(in); err != nil || r.older {
		fmt.Fprint(conn, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
		return
	}
	fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
	for frame, err := readFrame(in); err == nil; frame, err = readFrame(in) {
		requests.Go(func() {
			if reply, err := r.answer(ctx, frame); err != nil {
				conn.Close()
			} else {
				_, _ = conn.Write(reply)
			}
		})
	}
}

// readFrame returns a frame with its length.
func readFrame(in *bufio.Reader) ([]byte, error) {
	length, err := in.Peek(commitcall.LengthBytes)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, commitcall.LengthBytes+binary.BigEndian.Uint32(length))
	_, err = io.ReadFull(in, frame)
	return frame, err
}

// forward takes one frame to the store, on a connection of its own.
func (r *relay) forward(ctx context.Context, frame []byte) ([]byte, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.store)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nContent-Length: 0\r\n\r\n", commitcall.Path, r.store, commitcall.Protocol)
	in := bufio.NewReader(conn)
	if response, err := http.ReadResponse(in, nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols { //nolint:bodyclose // Its connection is closed.
		return nil, errors.Join(errLost, err)
	}
	if _, err := conn.Write(frame); err != nil {
		return nil, err
	}
	return readFrame(in)
}

type message interface {
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// answer gives the store's own bytes, unless pass has made a reply of its own.
func (r *relay) answer(ctx context.Context, frame []byte) ([]byte, error) {
	id, kind, body, _ := commitcall.SplitFrame[commitcall.Kind](frame[commitcall.LengthBytes:])
	var command tikvrpc.CmdType
	var request, response message
	var err error
	switch kind {
	case commitcall.Part, commitcall.Prewrite:
		command, request, response = tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{}, &kvrpcpb.PrewriteResponse{}
	case commitcall.BatchGet:
		command, request, response = tikvrpc.CmdBatchGet, &kvrpcpb.BatchGetRequest{}, &kvrpcpb.BatchGetResponse{}
	default:
		return r.forward(ctx, frame)
	}
	if kind == commitcall.Part {
		request, err = commitcall.DecodePart(body)
	} else {
		err = request.Unmarshal(body)
	}
	if err != nil {
		panic(err)
	}
	var own []byte
	told, err := r.pass(tikvrpc.NewRequest(command, request), func() (_ *tikvrpc.Response, err error) {
		if own, err = r.forward(ctx, frame); err != nil {
			return nil, err
		}
		_, outcome, body, _ := commitcall.SplitFrame[commitcall.Outcome](own[commitcall.LengthBytes:])
		if outcome == commitcall.Committed {
			response = &kvrpcpb.PrewriteResponse{OnePcCommitTs: binary.BigEndian.Uint64(body)}
			return &tikvrpc.Response{Resp: response}, nil
		}
		return &tikvrpc.Response{Resp: response}, response.Unmarshal(body)
	})
	if err != nil || told.Resp == response {
		return own, err
	}
	outcome := commitcall.Answered
	body, err = told.Resp.(message).Marshal()
	if part, _ := told.Resp.(*kvrpcpb.PrewriteResponse); kind == commitcall.Part {
		if outcome = commitcall.OutcomeOf(part); outcome == commitcall.Committed {
			body = binary.BigEndian.AppendUint64(nil, part.OnePcCommitTs)
		}
	}
	reply := append(commitcall.BeginFrame(nil, id, outcome), body...)
	commitcall.EndFrame(reply)
	return reply, err
}
