package kv

import (
	"context"
	"errors"
	"time"

	"github.com/tikv/client-go/v2/config/retry"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
)

// maxBackoff bounds the pauses of one request between its tries, as the stock client does for a prewrite.
const maxBackoff = 40 * time.Second

// A courier takes requests to the leader of a key's range, and notes whether any copy went unanswered.
type courier struct {
	tikv.Client
	db      *DB
	backoff *retry.Backoffer
	lost    bool
	place   *tikv.KeyLocation // The range that has last answered.
}

func (db *DB) newCourier(ctx context.Context) *courier {
	return &courier{Client: db.stock.GetTiKVClient(), db: db, backoff: newBackoff(ctx)}
}

func newBackoff(ctx context.Context) *retry.Backoffer {
	return retry.NewBackoffer(ctx, int(maxBackoff.Milliseconds()))
}

// SendRequest implements tikv.Client.
func (c *courier) SendRequest(ctx context.Context, addr string, req *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	resp, err := c.Client.SendRequest(ctx, addr, req, timeout)
	c.lost = c.lost || err != nil
	return resp, err
}

// deliver returns a leader's reply. It calls build for each range that it tries, with a function that tells that range's keys.
func (c *courier) deliver(key []byte, build func(inRange func(key []byte) bool) *tikvrpc.Request) (reply any, err error) {
	ranges := c.db.stock.GetRegionCache()
	sender := tikv.NewRegionRequestSender(ranges, c, c.db.stock.GetOracle())
	for {
		place, err := ranges.LocateKey(c.backoff, key)
		if err != nil {
			return nil, err
		}
		resp, _, err := sender.SendReq(c.backoff, build(place.Contains), place.Region, tikv.ReadTimeoutShort)
		if err != nil {
			return nil, err
		}
		misrouted, err := resp.GetRegionError()
		if err != nil || misrouted == nil {
			c.place = place
			return resp.Resp, err
		}
		// A store that names the new ranges has already put them into the cache.
		if len(misrouted.GetEpochNotMatch().GetCurrentRegions()) == 0 {
			if err := c.backoff.Backoff(retry.BoRegionMiss, errors.New(misrouted.String())); err != nil {
				return nil, err
			}
		}
	}
}
