package hostile

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/rpc"
)

// Without certificates each connection is a writer. The other writer here has an address of its own, as on another host.
func TestNoNumberOfConnectionsFromOneHostStopsAWriterOnAnother(t *testing.T) {
	tg := startTargetWith(t, "--max-txn-keys", "8192")
	lock := func(from string, ttlMillis uint64, keys int) (taken bool) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		dial := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) })
		for {
			leader, region := tg.leader("c")
			conn, err := rpc.Dial(leader.Listen, nil, dial)
			check(t, err)
			txn := tg.begin("")
			names := numbered(fmt.Sprintf("c%d/", txn.start), keys)
			txn.primary = names[0]
			req := txn.prewriteOf(nil, names...)
			req.Context, req.LockTtl = region, ttlMillis
			reply, err := tikvpb.NewTikvClient(conn).KvPrewrite(t.Context(), req)
			conn.Close()
			if check(t, err); reply.RegionError != nil {
				continue
			}
			// A busy machine may have it refused for another cause.
			if len(reply.Errors) == 0 || strings.Contains(reply.Errors[0].Retryable, "too many locks") {
				return len(reply.Errors) == 0
			}
		}
	}
	for _, keys := range []int{8192, 32, 1} {
		for lock("127.0.0.1", longTTL, keys) {
		}
	}
	for _, ttlMillis := range []uint64{longTTL, 3000} {
		if !lock("127.0.0.2", ttlMillis, 1) {
			t.Errorf("the other host was refused a lock for %d ms", ttlMillis)
		}
	}
}
