package rawtxn

import (
	"context"
	"fmt"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// BackoffMillis is how long TiKV's client may back off for one request.
const BackoffMillis = 5000

const (
	stockTimeout   = 5 * time.Second
	maxRangeErrors = 50
)

// Stock returns a Sender that uses the routes, batches and back-offs of TiKV's Go client.
func Stock(db *txnkv.Client) Sender {
	return func(ctx context.Context, key string, build func(end string) *tikvrpc.Request) (any, error) {
		backoff := tikv.NewBackoffer(ctx, BackoffMillis)
		for tries := 1; ; tries++ {
			place, err := db.GetRegionCache().LocateKey(backoff, []byte(key))
			if err != nil {
				return nil, err
			}
			reply, err := db.SendReq(backoff, build(string(place.EndKey)), place.Region, stockTimeout)
			if err != nil {
				return nil, err
			}
			refusal, err := reply.GetRegionError()
			if refusal == nil {
				return reply.Resp, err
			}
			if tries == maxRangeErrors || !sleep.For(ctx, time.Duration(tries)*2*time.Millisecond) {
				return nil, fmt.Errorf("no leader took the request: %s", refusal)
			}
		}
	}
}
