package pd

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTheRustClientIsServedOnlyIfEveryStoreAllowsIt(t *testing.T) {
	allows, refuses, gone := &pb.StoreInfo{AllowsUnsafeClients: true}, &pb.StoreInfo{}, &pb.StoreInfo{State: pb.StoreInfo_STATE_GONE}
	for _, c := range []struct {
		agent  string
		stores []*pb.StoreInfo
		barred bool
	}{
		{"tonic/0.10.2", nil, true},
		{"tonic/0.10.2", []*pb.StoreInfo{allows, refuses, allows}, true},
		{"grpc-rust/0.9.0", []*pb.StoreInfo{refuses}, true},
		{"tonic/0.10.2", []*pb.StoreInfo{allows, gone}, false},
		{"grpc-python/1.86.1", []*pb.StoreInfo{refuses}, false},
	} {
		roster := &pb.RosterRecord{}
		for _, info := range c.stores {
			roster.Stores = append(roster.Stores, &pb.RosterRecord_Entry{Info: info})
		}
		s := newServer(Config{Roster: func() *pb.RosterRecord { return roster }})
		if got := s.barred(metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", c.agent))); got != c.barred {
			t.Errorf("with the stores %v, %s is barred: %v", c.stores, c.agent, got)
		}
	}
}

func TestTheWayForwardIsLoggedForAClientThatHadConnectedBeforeItWasBarred(t *testing.T) {
	var log bytes.Buffer
	s := newServer(Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
	ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(10, 0, 0, 7), Port: 1}})
	for range 3 {
		if s.refuseConnected(ctx) == nil {
			t.Fatal("it is served")
		}
	}
	if text := log.String(); strings.Count(text, "rangefeed.writer") != 1 || !strings.Contains(text, "10.0.0.7") {
		t.Errorf("the log has %s", text)
	}
}
