package txn

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// maxReplyBytes bounds a read's reply. The protocol cannot say "there is more",
	// so a larger one is refused.
	maxReplyBytes = 192 << 20
	// pairBytes is the memory that a pair takes beside its key and value.
	pairBytes = 96
)

// A Room reports whether a reply may grow to that many bytes. A read asks before
// it begins and before it keeps each pair, and gives up with ErrNoRoom.
type Room func(bytes int) bool

// AnyRoom is the Room of a caller that sets no limit.
func AnyRoom(int) bool { return true }

// ErrNoRoom says that a read gave up because its Room told it to.
var ErrNoRoom = errors.New("there is no room for the reply")

// A shadow is a lock's say in what a reader gets for its key.
type shadow struct {
	key []byte
	// locked is set if the reader must wait. Otherwise the reader knows that the
	// transaction committed, and put is a copy of the lock, unless it deletes the key.
	locked *kvrpcpb.LockInfo
	put    *lock
}

// shadows returns those of the locks that a read at ts cannot pass, in order.
func (r *Range) shadows(locks []*lock, ts timestamp.TS, known *kvrpcpb.Context) (shadows []shadow) {
	for _, l := range locks {
		start := uint64(l.holder.Start)
		if l.minCommit > ts || !l.kind.IsChange() || slices.Contains(known.GetResolvedLocks(), start) {
			continue
		}
		s := shadow{key: l.Key}
		if !slices.Contains(known.GetCommittedLocks(), start) {
			s.locked = l.info()
		} else if l.kind == mvcc.Put {
			s.put = new(*l)
		}
		shadows = append(shadows, s)
	}
	return shadows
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
	shadows := r.shadows(q.locks, q.ts, q.known)
	return Outcome{Certain: q.ts <= r.Resolved, Read: func(view engine.Reader, room Room) (any, error) {
		return q.gather(view, shadows, room)
	}}
}

// gather makes the reply from the versions in view and the locks that shadow them.
func (q reading) gather(view engine.Reader, shadows []shadow, room Room) (any, error) {
	if !room(0) {
		return nil, ErrNoRoom
	}
	var pairs []*kvrpcpb.KvPair
	size, fits := 0, true
	grow := func(bytes int) {
		size += pairBytes + bytes
		fits = size <= maxReplyBytes && room(size)
	}
	shadowed := make(map[string]bool, len(shadows))
	for _, s := range shadows {
		shadowed[string(s.key)] = true
	}
	err := q.rows(view, func(key, value []byte) bool {
		if shadowed[string(key)] {
			return true
		}
		grow(len(key) + len(value))
		if fits {
			pairs = append(pairs, &kvrpcpb.KvPair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		return fits && len(pairs) < q.limit
	})
	for _, s := range shadows {
		if err != nil || !fits {
			break
		}
		pair := &kvrpcpb.KvPair{Key: s.key}
		switch {
		case s.locked != nil:
			pair.Error = &kvrpcpb.KeyError{Locked: s.locked}
		case s.put != nil:
			pair.Value, err = s.put.readValue(view)
		default:
			continue
		}
		grow(pair.Size())
		pairs = append(pairs, pair)
	}
	switch {
	case err != nil:
		return nil, err
	case size > maxReplyBytes:
		return q.reply(nil, Abort("the reply would be over %d MiB; read fewer keys at a time", maxReplyBytes>>20)), nil
	case !fits:
		return nil, ErrNoRoom
	}
	return q.reply(pairs, nil), nil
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
