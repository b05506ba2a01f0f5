package store_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sys/unix"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

func TestAFullDiskStopsItsStoreWithAdviceAndLosesNothingAcknowledged(t *testing.T) {
	s := start(t, 3)
	s.check(s.put("k", 100))
	id := s.rangeOf("k").Leader
	n := s.stores()[id]
	const room = 1 << 20 // In each file.
	s.check(unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: room, Max: room}, nil))
	for i := 0; n.Running(); i++ {
		if _ = s.put(fmt.Sprint("k", i), room/8); i == 500 { // Some may fail as the leader stops.
			t.Fatal("the store is still running")
		}
	}
	if log := n.LogTail(); !strings.Contains(log, "is full or failing") || !strings.Contains(log, "free some space") || strings.Contains(log, "goroutine ") {
		t.Fatalf("its last words were:\n%s", log)
	}
	s.check(n.Start())
	s.check(n.WaitHealthy(s.ctx))
	s.lead("k", id)
	s.readBack()
}

func TestOneSmallMessageCannotMakeAStoreHoldGigabytes(t *testing.T) {
	const gets = 600 // Of 2.4 GiB in all.
	s := start(t, 3)
	s.check(s.put("k", change.MaxValueBytes))
	cutOff := func(n *cluster.Node) bool { return strings.Contains(n.LogTail(), "cut off a client") }
	// On a busy machine the range may change leaders. A store that has lost it answers briefly, and so has nobody to cut off.
	for stores, led := s.stores(), false; !led && !slices.ContainsFunc(s.Stores, cutOff); time.Sleep(100 * time.Millisecond) {
		if n := stores[s.rangeOf("k").Leader]; n != nil {
			led = s.askForLargeValues(n, gets) == gets
		}
	}
	for !slices.ContainsFunc(s.Stores, cutOff) {
		s.check(s.ctx.Err())
		s.check(s.put("other", 100))
		time.Sleep(100 * time.Millisecond)
	}
	s.readBack()
}

// askForLargeValues has two clients send one message of gets each, and returns how many values the one that reads has got.
func (s *site) askForLargeValues(n *cluster.Node, gets int) (values int) {
	t := s.t
	now, err := s.db.GetTimestamp(s.ctx)
	s.check(err)
	batch := &tikvpb.BatchCommandsRequest{}
	for id := range uint64(gets) {
		get := &tikvpb.BatchCommandsRequest_Request_Get{Get: &kvrpcpb.GetRequest{Key: []byte("k"), Version: now}}
		batch.Requests, batch.RequestIds = append(batch.Requests, &tikvpb.BatchCommandsRequest_Request{Cmd: get}), append(batch.RequestIds, id)
	}
	ask := func() tikvpb.Tikv_BatchCommandsClient {
		conn, err := rpc.Dial(n.Addr(), nil)
		s.check(err)
		t.Cleanup(func() { conn.Close() })
		stream, err := tikvpb.NewTikvClient(conn).BatchCommands(s.ctx)
		s.check(err)
		s.check(stream.Send(batch))
		return stream
	}
	ask() // This client never reads.
	began := time.Now()
	for honest, answered := ask(), 0; answered < gets; {
		replies, err := honest.Recv()
		s.check(err)
		for _, r := range replies.Responses {
			answered++
			if len(r.GetGet().GetValue()) == change.MaxValueBytes {
				values++
			} else if r.GetGet().GetRegionError().GetNotLeader() == nil {
				t.Fatalf("got %.200v", r)
			}
		}
	}
	took := time.Since(began)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	s.check(err)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	_, err = fmt.Sscan(peak, &peakKiB)
	s.check(err)
	note.Printf(t, "%d values took %v, and the store's memory peaked at %d MiB", values, took, peakKiB>>10)
	if peakKiB > 2<<20 {
		t.Fatal("the store held the replies that were not read")
	}
	return values
}
