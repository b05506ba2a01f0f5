package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxReplyBytes bounds a read's reply. The protocol cannot say "there is more",
// so a larger one is refused.
const maxReplyBytes = 192 << 20

// A shadow is a lock's say in what a reader gets for its key.
type shadow struct {
	key []byte
	// pair is an error if the reader must wait, the value if the reader knows
	// that the transaction committed, and nil if that deleted the key.
	pair *kvrpcpb.KvPair
}

// shadows returns those of the locks that a read at ts cannot pass, in order.
func (r *Range) shadows(locks []*lock, ts timestamp.TS, known *kvrpcpb.Context) (shadows []shadow, err error) {
	for _, l := range locks {
		start := uint64(l.holder.Start)
		if l.minCommit > ts || !l.kind.IsChange() || slices.Contains(known.GetResolvedLocks(), start) {
			continue
		}
		s := shadow{key: l.Key}
		if !slices.Contains(known.GetCommittedLocks(), start) {
			s.pair = &kvrpcpb.KvPair{Key: l.Key, Error: &kvrpcpb.KeyError{Locked: l.info()}}
		} else if l.kind == mvcc.Put {
			s.pair = &kvrpcpb.KvPair{Key: l.Key}
			if s.pair.Value, err = l.readValue(r.Applier.Engine); err != nil {
				return nil, err
			}
		}
		shadows = append(shadows, s)
	}
	return shadows, nil
}

// A reading is the part that all reads share.
type reading struct {
	ts    timestamp.TS
	known *kvrpcpb.Context
	locks []*lock
	// rows visits the versions that the request asks for.
	rows func(r engine.Reader, visit func(key, value []byte) bool) error
	// reply shapes the pairs, which are in no order.
	reply func([]*kvrpcpb.KvPair, *kvrpcpb.KeyError) any
	limit int
}

func (r *Range) read(q reading) Outcome {
	if q.ts < r.Horizon {
		refusal := Abort("cannot read at %d, below the garbage-collection horizon %d; begin a new transaction", q.ts, r.Horizon)
		return Outcome{Reply: q.reply(nil, refusal), Certain: true}
	}
	shadows, err := r.shadows(q.locks, q.ts, q.known)
	return Outcome{Err: err, Certain: q.ts <= r.Resolved, Read: func(view engine.Reader) (any, error) {
		var pairs []*kvrpcpb.KvPair
		shadowed := make(map[string]bool, len(shadows))
		size := 0
		for _, s := range shadows {
			shadowed[string(s.key)] = true
		}
		err := q.rows(view, func(key, value []byte) bool {
			if !shadowed[string(key)] {
				pairs = append(pairs, &kvrpcpb.KvPair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
				size += len(key) + len(value)
			}
			return len(pairs) < q.limit && size <= maxReplyBytes
		})
		if size > maxReplyBytes {
			return q.reply(nil, Abort("the reply would be over %d MiB; read fewer keys at a time", maxReplyBytes>>20)), err
		}
		for _, s := range shadows {
			if s.pair != nil {
				pairs = append(pairs, s.pair)
			}
		}
		return q.reply(pairs, nil), err
	}}
}

func lookUp(keys [][]byte, ts timestamp.TS, known *kvrpcpb.Context, reply func([]*kvrpcpb.KvPair, *kvrpcpb.KeyError) any) Command {
	rows := func(r engine.Reader, visit func(key, value []byte) bool) error {
		for _, key := range keys {
			if value, found, err := mvcc.Get(r, key, ts); err != nil || found && !visit(key, value) {
				return err
			}
		}
		return nil
	}
	return Command{Keys: keys, Eval: func(r *Range) Outcome {
		q := reading{ts: ts, known: known, rows: rows, reply: reply, limit: len(keys)}
		for _, key := range keys {
			if l := r.Table.get(key); l != nil {
				q.locks = append(q.locks, l)
			}
		}
		return r.read(q)
	}}
}

// Get reads one key.
func Get(req *kvrpcpb.GetRequest) Command {
	return lookUp([][]byte{req.Key}, timestamp.TS(req.Version), req.Context, func(pairs []*kvrpcpb.KvPair, refusal *kvrpcpb.KeyError) any {
		if len(pairs) == 0 {
			return &kvrpcpb.GetResponse{Error: refusal, NotFound: refusal == nil}
		}
		return &kvrpcpb.GetResponse{Error: pairs[0].Error, Value: pairs[0].Value}
	})
}

// BatchGet reads several keys, and leaves out those that have no value.
func BatchGet(req *kvrpcpb.BatchGetRequest) Command {
	return lookUp(req.Keys, timestamp.TS(req.Version), req.Context, func(pairs []*kvrpcpb.KvPair, refusal *kvrpcpb.KeyError) any {
		return &kvrpcpb.BatchGetResponse{Pairs: pairs, Error: refusal}
	})
}

// Scan reads the part of a span that lies in the range, up to a limit.
func Scan(req *kvrpcpb.ScanRequest) Command {
	ts, limit := timestamp.TS(req.Version), int(req.Limit)
	asked, rows, direction := span.Span{Start: req.StartKey, End: req.EndKey}, mvcc.Rows, 1
	if req.Reverse {
		asked, rows, direction = span.Span{Start: req.EndKey, End: req.StartKey}, mvcc.RowsBackward, -1
	}
	reply := func(pairs []*kvrpcpb.KvPair, refusal *kvrpcpb.KeyError) any {
		slices.SortFunc(pairs, func(a, b *kvrpcpb.KvPair) int { return direction * bytes.Compare(a.Key, b.Key) })
		pairs = pairs[:min(len(pairs), limit)]
		if req.KeyOnly {
			for _, p := range pairs {
				p.Value = nil
			}
		}
		return &kvrpcpb.ScanResponse{Pairs: pairs, Error: refusal}
	}
	return Command{Eval: func(r *Range) Outcome {
		sp := asked.Intersect(r.Span)
		return r.read(reading{
			ts: ts, known: req.Context, locks: slices.Collect(r.Table.within(sp)), reply: reply, limit: limit,
			rows: func(view engine.Reader, visit func(key, value []byte) bool) error { return rows(view, sp, ts, visit) },
		})
	}}
}

// ScanLocks lists the range's locks that began at or below a timestamp.
func ScanLocks(req *kvrpcpb.ScanLockRequest) Command {
	const defaultLimit = 1 << 20
	return Command{Eval: func(r *Range) Outcome {
		reply := &kvrpcpb.ScanLockResponse{}
		for l := range r.Table.within(span.Span{Start: req.StartKey, End: req.EndKey}) {
			if uint64(l.holder.Start) <= req.MaxVersion {
				if reply.Locks = append(reply.Locks, l.info()); len(reply.Locks) == int(cmp.Or(req.Limit, defaultLimit)) {
					break
				}
			}
		}
		return Outcome{Reply: reply}
	}}
}
