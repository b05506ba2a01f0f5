package kv

import (
	"context"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/config/retry"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
)

// A page of a scan has up to maxPageRows, and aims at pageBytes.
const maxPageRows, pageBytes = 256, 4 << 20

// replyTooLarge reports whether a store has refused a read for the size of its reply.
func replyTooLarge(err error) bool {
	return err != nil && strings.Contains(err.Error(), "read fewer keys at a time")
}

// scan calls each for the rows that are stored as of ts, until that returns false.
// The stock scanner takes no context, and cannot make its pages smaller.
func (db *DB) scan(ctx context.Context, ts Timestamp, start, end []byte, each func(key, value []byte) bool) error {
	for limit := maxPageRows; len(end) == 0 || string(start) < string(end); {
		courier := db.newCourier(ctx)
		page, err := courier.readPage(&kvrpcpb.ScanRequest{StartKey: start, EndKey: end, Limit: uint32(limit), Version: uint64(ts)})
		if replyTooLarge(err) && limit > 1 {
			limit = max(limit/8, 1)
			continue
		} else if err != nil {
			return withEnd(ctx, err)
		}
		size := 0
		start = courier.place.EndKey
		for i, row := range page {
			if err := ctx.Err(); err != nil {
				return err
			}
			if lock := row.GetError().GetLocked(); lock != nil { // It has no value under it. See [readLocked].
				row.Key = lock.Key
			} else if row.Error != nil {
				return tikverr.ExtractKeyErr(row.Error)
			}
			if size += len(row.Key) + len(row.Value); i == limit-1 {
				start = slices.Concat(row.Key, []byte{0})
			}
			if row.Error == nil && !each(row.Key, row.Value) {
				return nil
			}
		}
		if len(start) == 0 {
			break
		}
		if size > 0 {
			limit = min(1+pageBytes*len(page)/size, maxPageRows)
		}
	}
	return nil
}

// readPage waits out any lock that stops a whole page. It names those in its next try, and the store asks their primaries.
func (c *courier) readPage(scan *kvrpcpb.ScanRequest) ([]*kvrpcpb.KvPair, error) {
	var met []uint64
	for {
		reply, err := c.deliver(scan.StartKey, func(func([]byte) bool) *tikvrpc.Request {
			return tikvrpc.NewRequest(tikvrpc.CmdScan, new(*scan), kvrpcpb.Context{ResolvedLocks: met})
		})
		if err != nil {
			return nil, err
		}
		page := reply.(*kvrpcpb.ScanResponse)
		if page.Error == nil {
			return page.Pairs, nil
		}
		lock, err := txnlock.ExtractLockFromKeyErr(page.Error)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(met, lock.TxnID) {
			met = append(met, lock.TxnID)
		}
		if _, err := c.db.stock.GetLockResolver().ResolveLocks(c.backoff, scan.Version, []*txnlock.Lock{lock}); err != nil {
			return nil, err
		}
		if err := c.backoff.Backoff(retry.BoTxnLockFast, tikverr.ExtractKeyErr(page.Error)); err != nil {
			return nil, err
		}
	}
}
