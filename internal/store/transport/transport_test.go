package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/transport/transporttest"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// receiveFrames serves a store that has no loop.
func receiveFrames(w http.ResponseWriter, r *http.Request, self Addressee, own version.Handshake, receive func(frame []byte) error) error {
	rc := Receiver{Decode: func(frame []byte) (func(), error) { return nil, receive(frame) }, Do: func(func()) {}}
	return rc.Serve(w, r, self, own)
}

func TestFramesKeepTheirOrderAndComeAgainAfterABrokenConnection(t *testing.T) {
	type arrival struct {
		connection *http.Request
		number     uint64
	}
	arrivals := make(chan arrival)
	server := transporttest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		taken := 0
		_ = receiveFrames(w, r, Addressee{Store: 1}, thisRelease, func(frame []byte) error {
			if taken++; taken > 5 {
				return io.EOF
			}
			select {
			case arrivals <- arrival{r, binary.BigEndian.Uint64(frame)}:
			case <-t.Context().Done():
			}
			return nil
		})
	}))
	t.Cleanup(server.Close)
	transport := New(Config{Address: func(uint64) string { return strings.TrimPrefix(server.URL, "http://") }})
	defer transport.Close()

	var last arrival
	giveUp := time.After(time.Minute)
	for sent, connections := uint64(0), 0; connections < 3; {
		select {
		case a := <-arrivals:
			if a.connection != last.connection {
				connections++
			} else if a.number != last.number+1 {
				t.Fatalf("frame %d followed frame %d", a.number, last.number)
			}
			last = a
		case <-time.After(5 * time.Millisecond):
			sent++
			transport.Send(1, append(binary.BigEndian.AppendUint64(nil, sent), make([]byte, sent%3*bufferBytes)...))
		case <-giveUp:
			t.Fatalf("frames stopped on connection %d", connections)
		}
	}
}

func TestAPeerThatIsNoLongerUsedCostsNoGoroutine(t *testing.T) {
	arrivals := make(chan struct{})
	server := transporttest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var self Addressee // This server stands for every store.
		_, _ = fmt.Sscanf(r.Header.Get(addresseeHeader), "store %d", &self.Store)
		_ = receiveFrames(w, r, self, thisRelease, func([]byte) error {
			arrivals <- struct{}{}
			return nil
		})
	}))
	t.Cleanup(server.Close)
	transport := New(Config{
		Address: func(uint64) string { return strings.TrimPrefix(server.URL, "http://") },
		Dial:    func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) { return rpc.Dial(address, nil) },
	})
	defer transport.Close()
	use := func(store uint64) {
		transport.Send(store, nil)
		<-arrivals
		if _, err := transport.Peer(store); err != nil {
			t.Fatal(err)
		}
	}
	use(1)
	withOnePeer, lasting := runtime.NumGoroutine(), transport.queues[1]
	for store := range uint64(50) {
		use(2 + store)
	}
	for range 2 {
		use(1)
		transport.closeIdle()
	}
	if transport.queues[1] != lasting {
		t.Error("a peer in use was hung up on")
	}
	for deadline := time.Now().Add(time.Minute); runtime.NumGoroutine() > withOnePeer; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("there are %d goroutines, and were %d before 50 other peers came and went", runtime.NumGoroutine(), withOnePeer)
		}
	}
	use(2)
}

var thisRelease = new(version.State).Handshake()

func TestNoFrameOfANewVersionFollowsAnOldHandshake(t *testing.T) {
	supports := version.Range{Oldest: 1, Newest: 2}
	got := make(chan string, 1)
	peer := transporttest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = receiveFrames(w, r, Addressee{Store: 1}, version.Handshake{Active: 2, Supports: supports}, func(frame []byte) error {
			select {
			case got <- string(frame) + " after " + r.Header.Get(version.Header):
			default:
			}
			return nil
		})
	}))
	defer peer.Close()
	state := version.NewState(supports, 1, nil)
	transport := New(Config{Version: state, Address: func(uint64) string { return peer.Listener.Addr().String() }})
	defer transport.Close()
	transport.Send(1, []byte("old"))
	if frame := <-got; frame != "old after 1/1-2" {
		t.Fatal(frame)
	}
	if err := state.Raise(2); err != nil {
		t.Fatal(err)
	}
	for len(got) == 0 { // Frames may be lost with a connection.
		transport.Send(1, []byte("new"))
		time.Sleep(10 * time.Millisecond)
	}
	if frame := <-got; frame != "new after 2/1-2" {
		t.Fatal(frame)
	}
}

func TestAPeerOfAnotherReleaseIsToldSo(t *testing.T) {
	req := httptest.NewRequest(http.MethodPost, framesPath, nil)
	req.Header.Set("Upgrade", "rangefeed-frames/0")
	if err := receiveFrames(httptest.NewRecorder(), req, Addressee{}, thisRelease, nil); err == nil || !strings.Contains(err.Error(), "run the same release") {
		t.Fatalf("got %v", err)
	}
}

func TestFramesForAnotherStoreOrClusterAreRefused(t *testing.T) {
	for _, meant := range []string{"", Addressee{Cluster: 7, Store: 2}.String(), Addressee{Cluster: 8, Store: 1}.String(), Addressee{Cluster: 7, Timeline: 9, Store: 1}.String()} {
		req := httptest.NewRequest(http.MethodPost, framesPath, nil)
		req.Header = http.Header{"Upgrade": {protocol}, addresseeHeader: {meant}}
		req.Header.Set(version.Header, thisRelease.String())
		if err := receiveFrames(httptest.NewRecorder(), req, Addressee{Cluster: 7, Store: 1}, thisRelease, nil); err == nil || !strings.Contains(err.Error(), "this is store 1 of cluster 7") {
			t.Errorf("frames for %q got %v", meant, err)
		}
	}
}

func FuzzOnlyWholeFramesAreTakenFromAConnection(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02ab\x00\x00\x00\x00\x00\x00\x00\x03cd"))
	f.Add([]byte("\xff\xff\xff\xffab"))
	f.Fuzz(func(t *testing.T, b []byte) {
		var taken []byte
		var in inlet
		for piece := range slices.Chunk(b, 3) {
			in.unread = append(in.unread, piece...)
			in.passFrames(func(frame []byte) (func(), error) {
				taken = append(binary.BigEndian.AppendUint32(taken, uint32(len(frame))), frame...)
				return func() {}, nil
			}, func(func()) {})
		}
		if !bytes.Equal(b, append(taken, in.unread...)) {
			t.Fatalf("took %q", taken)
		}
	})
}

type chunks struct {
	pb.Peer_SnapshotServer
	rest []*pb.SnapshotChunk
}

func (c *chunks) Recv() (chunk *pb.SnapshotChunk, err error) {
	if len(c.rest) == 0 {
		return nil, io.EOF
	}
	chunk, c.rest = c.rest[0], c.rest[1:]
	return chunk, nil
}

func (*chunks) Context() context.Context { return context.Background() }

func (*chunks) Send(*pb.PeerDone) error { return nil }

func pairsOf(keys ...string) (b []byte) {
	for _, key := range keys {
		b = wire.AppendBytes(wire.AppendBytes(b, []byte(key)), []byte("value"))
	}
	return b
}

// A stream that merely ends must not pass for a whole range.
func FuzzASnapshotIsRefusedOrWholeAndWithinItsRange(f *testing.F) {
	f.Add(pairsOf("b", "c"), pairsOf("d"), true)
	f.Add(pairsOf("b", "c"), pairsOf("d"), false)
	f.Add(pairsOf("c"), pairsOf("b"), true)
	f.Add(pairsOf("b"), pairsOf("z"), true)
	f.Add(pairsOf("b")[:4], pairsOf("c"), true)
	f.Fuzz(func(t *testing.T, first, second []byte, last bool) {
		e, bounds := engine.NewMemory(), engine.Bounds{Lower: []byte("b"), Upper: []byte("y")}
		stage := e.NewStage(bounds)
		if ReceiveSnapshot(&pb.SnapshotChunk{Pairs: first}, &chunks{rest: []*pb.SnapshotChunk{{Pairs: second, Last: last}}}, rate.NewLimiter(rate.Inf, 0), 0, stage) != nil {
			return
		}
		e.Install(stage, nil)
		sent, it := wire.NewReader(slices.Concat(first, second)), e.Iter(bounds)
		for ok := it.First(); ok; ok = it.Next() {
			if key, value := sent.Bytes(), sent.Bytes(); !bytes.Equal(it.Key(), key) || !bytes.Equal(it.Value(), value) {
				t.Fatalf("%q was installed where %q was sent", it.Key(), key)
			}
		}
		if err := errors.Join(sent.Err(), it.Close()); err != nil || sent.More() || !last {
			t.Fatalf("a snapshot passed with %q left over, last=%v: %v", sent.Rest(), last, err)
		}
	})
}
