package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/committer"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/window"
)

var (
	errEnded        = errors.New("the transaction has already been sent: Commit gives its outcome")
	errNotCommitted = errors.New("the transaction has not committed, and never will: begin another")
)

// A Txn is a transaction at snapshot isolation. It reads as of its start, and sees its own writes. It sends
// those only in Commit, so one that is abandoned needs no rollback. It is not safe for concurrent use.
type Txn struct {
	db *DB
	// place is nil for a transaction of DB.Begin, until it is sent.
	place *window.Place
	// stock is nil for a transaction of DB.Write, unless that commits in two phases.
	stock     *transaction.KVTxn
	mutations map[string]*kvrpcpb.Mutation
	blind     map[string]bool // The keys that only Overwrite has written.
	hasRead   bool
	ended     bool
	hasTurn   bool // In a line of losers.
	// heardOf is the latest commit that Once has found. It may lie above the start, and its other keys may still be locked.
	heardOf Timestamp
	// repeats is a commit that Once has told of, and isNew says that it has found none for some key.
	repeats Timestamp
	isNew   bool
	// claimed has the content of each request whose key Once has not found on record.
	claimed map[string]string
	// unanswered has the error of each key for which Once could not tell whether it has committed.
	unanswered map[string]error
	// usedAgain are the prefixes of the request keys whose first use had expired before a restore.
	usedAgain []string
	// committed and failure are what Commit has last returned.
	committed Timestamp
	failure   error
}

// Begin starts a transaction. In an overload it waits, and may fail with ErrOverloaded. DB.Update also commits it, and retries conflicts.
func (db *DB) Begin(ctx context.Context) (*Txn, error) {
	// Nothing says when a transaction is abandoned, so it has a place only for this step, and another for its commit.
	if window.PlaceOf(ctx) == nil {
		place, err := db.commits.Enter(ctx)
		if err != nil {
			return nil, err
		}
		defer place.Leave(window.Unmeasured)
	}
	t := &Txn{db: db}
	if err := t.begin(db.starts.any(ctx, 2)); err != nil { // It may only read, and so does not wait if it is shed.
		return nil, err
	}
	return t, nil
}

// begin takes the first of two timestamps. The second names a sequenced commit, which leaves the first for a two-phase one if that fails.
func (t *Txn) begin(start Timestamp, err error) error {
	if err == nil {
		t.stock, err = t.db.stock.Begin(tikv.WithStartTS(uint64(start)))
	}
	return err
}

// Start returns the timestamp as of which the transaction reads.
func (t *Txn) Start() Timestamp { return Timestamp(t.stock.StartTS()) }

// Get returns a key's value, which may be empty, and whether it has one.
func (t *Txn) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	values, err := t.BatchGet(ctx, key)
	value, found = values[string(key)]
	return value, found, err
}

// BatchGet returns the values of those keys that have one. It asks all their ranges at once.
func (t *Txn) BatchGet(ctx context.Context, keys ...[]byte) (map[string][]byte, error) {
	t.hasRead = true
	values, err := t.db.batchGet(ctx, t.Start(), keys)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if m := t.mutations[string(key)]; m != nil && m.Op == kvrpcpb.Op_Put {
			values[string(key)] = bytes.Clone(m.Value)
		} else if m.GetOp() == kvrpcpb.Op_Del {
			delete(values, string(key))
		}
	}
	return values, nil
}

// batchGet takes empty values from the replies, since the stock client leaves them out.
func (db *DB) batchGet(ctx context.Context, ts Timestamp, keys [][]byte) (map[string][]byte, error) {
	if values, ok := db.tryGet(ctx, ts, keys); ok {
		return values, nil
	}
	var mu sync.Mutex
	values := map[string][]byte{}
	entries, err := db.stock.GetSnapshot(uint64(ts)).BatchGet(takingEmptyValues(ctx, func(key []byte) {
		mu.Lock()
		defer mu.Unlock()
		values[string(key)] = []byte{}
	}), keys)
	if replyTooLarge(err) && len(keys) > 1 {
		return db.getInHalves(ctx, ts, keys)
	}
	if err != nil {
		return nil, err
	}
	for key, entry := range entries {
		values[key] = entry.Value
	}
	return values, nil
}

func (db *DB) getInHalves(ctx context.Context, ts Timestamp, keys [][]byte) (map[string][]byte, error) {
	values := map[string][]byte{}
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		some, err := db.batchGet(ctx, ts, half)
		if err != nil {
			return nil, err
		}
		maps.Copy(values, some)
	}
	return values, nil
}

// Scan calls each for the keys from start up to end, in order, until that returns false. An empty end is no bound.
// each may use the transaction. The rest of the scan shows what it writes, except for keys that it adds.
func (t *Txn) Scan(ctx context.Context, start, end []byte, each func(key, value []byte) bool) error {
	if t.ended {
		return errEnded
	}
	t.hasRead = true
	// The stock client's own merge repeats rows if its transaction is written to meanwhile.
	var own []string
	for key := range t.mutations {
		if key >= string(start) && (len(end) == 0 || key < string(end)) {
			own = append(own, key)
		}
	}
	slices.Sort(own)
	visit := func(key, value []byte, found bool) bool {
		if m := t.mutations[string(key)]; m != nil && m.Op != kvrpcpb.Op_Lock {
			value, found = bytes.Clone(m.Value), m.Op == kvrpcpb.Op_Put
		}
		return !found || each(key, value)
	}
	more := true
	err := t.db.scan(ctx, t.Start(), start, end, func(key, value []byte) bool {
		for ; more && len(own) > 0 && own[0] <= string(key); own = own[1:] {
			more = own[0] == string(key) || visit([]byte(own[0]), nil, false)
		}
		more = more && visit(key, value, true)
		return more
	})
	for ; err == nil && more && len(own) > 0; own = own[1:] {
		more = visit([]byte(own[0]), nil, false)
	}
	return err
}

// Set gives a key a value, which may be empty.
func (t *Txn) Set(key, value []byte) error { return t.write(Write{Key: key, Value: value}) }

// Delete removes a key.
func (t *Txn) Delete(key []byte) error { return t.write(Write{Key: key, Delete: true}) }

// Overwrite makes a write that does not depend on its key's value. In a sequenced commit it conflicts with no other
// transaction, as in [DB.Write]. It still may if this one has used Set, Delete or Lock on a key of the same range,
// or if it has read and its first attempt is dropped.
func (t *Txn) Overwrite(w Write) error {
	blind := t.mutations[string(w.Key)] == nil || t.blind[string(w.Key)]
	if err := t.write(w); err != nil || !blind {
		return err
	}
	if t.blind == nil {
		t.blind = map[string]bool{}
	}
	t.blind[string(w.Key)] = true
	return nil
}

// Lock makes the transaction conflict with others as if it wrote key, but changes nothing there. Lock a key that
// you have read and do not write, if the commit must fail should that key have changed.
func (t *Txn) Lock(key []byte) error {
	if t.mutations[string(key)] != nil && !t.ended {
		delete(t.blind, string(key))
		return nil
	}
	return t.add(kvrpcpb.Op_Lock, key, nil)
}

func (t *Txn) write(w Write) error {
	if w.Delete {
		return t.add(kvrpcpb.Op_Del, w.Key, nil)
	}
	return t.add(kvrpcpb.Op_Put, w.Key, w.Value)
}

func (t *Txn) add(op kvrpcpb.Op, key, value []byte) error {
	switch {
	case t.ended:
		return errEnded
	case len(key) == 0 || len(key) > change.MaxKeyBytes:
		return fmt.Errorf("a key of %d bytes: keys must have 1 to %d bytes", len(key), change.MaxKeyBytes)
	case len(value) > change.MaxValueBytes:
		return fmt.Errorf("the value of %.64q has %d bytes: values may have at most %d", key, len(value), change.MaxValueBytes)
	case t.mutations == nil:
		t.mutations = map[string]*kvrpcpb.Mutation{}
	}
	delete(t.blind, string(key))
	t.mutations[string(key)] = &kvrpcpb.Mutation{Op: op, Key: bytes.Clone(key), Value: append([]byte{}, value...)}
	return nil
}

// Commit sends the writes, and returns their commit timestamp, or zero if there are none. It uses the protocol
// that the cluster asks for. A transaction that is too large for one call commits in two phases.
//
// After an *UnknownError the transaction may have committed. After any other error it has not, and never will.
// A later call gives the same outcome, and first asks the stores again if that is unknown.
func (t *Txn) Commit(ctx context.Context) (Timestamp, error) {
	if !t.ended {
		t.ended = true
		t.committed, t.failure = t.send(ctx)
	} else if unknown, ok := errors.AsType[*UnknownError](t.failure); ok {
		switch ts, err := unknown.Resolve(ctx); {
		case err != nil:
			t.failure = &UnknownError{err, unknown.resolve}
		case ts == 0:
			t.failure = errNotCommitted
		default:
			t.committed, t.failure = ts, nil
		}
	}
	return t.committed, t.failure
}

func (t *Txn) send(ctx context.Context) (Timestamp, error) {
	if len(t.mutations) == 0 {
		return 0, nil
	}
	if err := cmp.Or(t.refuseUnanswered(), t.refuseRepeat()); err != nil {
		return 0, err
	}
	if t.place != nil {
		return t.sendInPlace(ctx, t.place)
	}
	return inWindow(ctx, t.db.commits.Continue, func(place *window.Place) (Timestamp, error) { return t.sendInPlace(ctx, place) })
}

func (t *Txn) sendInPlace(ctx context.Context, place *window.Place) (Timestamp, error) {
	if !t.db.advice.Sequenced() {
		return t.commitInTwoPhases(ctx)
	}
	call := oneCall{db: t.db, place: place, hasRead: t.hasRead, spare: t.stock == nil, trace: committer.TraceOf(ctx)}
	if call.Read, call.Blind = sequence.Blind, t.blind; t.stock != nil {
		call.Read, call.Start = uint64(t.Start()), t.Start()+1
	}
	if call.trace != nil {
		call.Spoil = call.trace.Spoil
		asInserts(t.mutations, call.trace.Inserts)
	}
	call.Mutations = slices.AppendSeq(make([]*kvrpcpb.Mutation, 0, len(t.mutations)), maps.Values(t.mutations))
	slices.SortFunc(call.Mutations, func(a, b *kvrpcpb.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	if ts, err := call.commit(ctx); !errors.Is(err, errNeedsTwoPhases) {
		return ts, err
	}
	return t.commitInTwoPhases(ctx)
}

// An UnknownError says that a commit's answer was lost, and could not be had again in time.
// TiKV's IsErrorUndetermined recognizes it.
type UnknownError struct {
	cause   error
	resolve func(context.Context) (Timestamp, error)
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("the transaction may or may not have committed: %v", e.cause)
}

func (e *UnknownError) Unwrap() []error { return []error{e.cause, tikverr.ErrResultUndetermined} }

// Resolve asks the stores again. It returns the commit timestamp, or zero if the transaction has not committed and never
// will. After an error it may be called again. The stores know the answer for as long as they keep history.
func (e *UnknownError) Resolve(ctx context.Context) (Timestamp, error) { return e.resolve(ctx) }
