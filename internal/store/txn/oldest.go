package txn

import (
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// OldestChanges answers a BatchGet that has the source change.AskOldest.
func OldestChanges(req *kvrpcpb.BatchGetRequest) Command {
	c, keys, ts, known := BatchGet(req), req.Keys, timestamp.TS(req.Version), knownFrom(req.Context)
	c.Eval = func(r *Range) Outcome {
		horizon := r.Horizon
		rows := func(view engine.Reader, visit func(key, value []byte) bool) error {
			cursor := mvcc.NewCursor(view, keys, ts, horizon)
			for _, key := range keys {
				if v := cursor.Oldest(key); v.Kind != 0 && !visit(key, encodeTime(v.TS)) {
					break
				}
			}
			return cursor.Close()
		}
		return r.read(reading{
			ts: ts, known: known, locks: r.locksOver(keys), rows: rows, reply: batchGetReply, limit: len(keys), maxShadows: len(keys), oldest: true,
		})
	}
	return c
}

func encodeTime(ts timestamp.TS) []byte { return binary.BigEndian.AppendUint64(nil, uint64(ts)) }
