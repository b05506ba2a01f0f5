package kv

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

// A ForgottenError from [Txn.Once] says that a restore or a recovery keeps the cluster from telling whether the request
// has been applied. If its Commit is zero and you know that the request is new, call [Txn.AssumeNew] and go on.
// Otherwise abandon the transaction, and send its other requests in another.
type ForgottenError = sequence.ForgottenError

// Once keeps a transaction from being applied twice. Give it a key that names the request and is used for nothing else.
// If a transaction with that key has committed, Once returns its commit timestamp, and this one should be abandoned: Commit refuses its writes.
// Otherwise it returns zero, and at most one of the transactions that were told so can commit. If this one then asks for the key again, it gets [ErrClaimed].
// If it could not tell, Commit refuses the transaction, which might record the key of a request that you have left out.
//
// The key is only locked, so it shows in no scan and no feed. The stores remember it for as long as they keep history.
//
// Once can tell that a key was used for another request only if the transaction has already written,
// and has neither read nor locked a key. It then takes those writes for the request. Otherwise use [Txn.OnceFor].
func (t *Txn) Once(ctx context.Context, key []byte) (Timestamp, error) {
	return t.once(ctx, key, t.writesAsRequest())
}

// claim locks a request's key, unless that has committed. A second commit would outlast the record of what the key was used for,
// and a restored cluster would take it for a new use.
func (t *Txn) claim(ctx context.Context, key []byte) (Timestamp, error) {
	untouched := t.mutations[string(key)] == nil
	if err := t.Lock(key); err != nil {
		return 0, err
	}
	told, doubt := t.findCommit(ctx, key)
	first, err := onRecord(told, doubt)
	if err == nil {
		t.repeats, t.isNew = max(t.repeats, first), t.isNew || first == 0
	}
	if (first != 0 || err != nil) && untouched {
		delete(t.mutations, string(key))
	}
	delete(t.unanswered, string(key))
	if first == 0 && doubt != nil {
		if t.unanswered == nil {
			t.unanswered = map[string]error{}
		}
		t.unanswered[string(key)] = doubt
	}
	return told, doubt
}

// AssumeNew lets the transaction commit although [Txn.Once] has returned a [*ForgottenError] for key. Call it only if you know
// that the request has never been applied, and apply it in this transaction. It fails if the key is on record.
func (t *Txn) AssumeNew(key []byte) error {
	if _, doubted := errors.AsType[*ForgottenError](t.unanswered[string(key)]); !doubted {
		return fmt.Errorf("%.64q is on record, or Once has not doubted it: give each new request its own key, and call Once for it first", key)
	}
	delete(t.unanswered, string(key))
	return nil
}

// refuseUnanswered keeps a transaction from committing while nothing says whether it applies one of its requests.
func (t *Txn) refuseUnanswered() error {
	if len(t.unanswered) == 0 {
		return nil
	}
	key := slices.Min(slices.Collect(maps.Keys(t.unanswered)))
	return fmt.Errorf("nothing was written, since Once could not tell whether %.64q has committed: begin another transaction without that request, "+
		"or call AssumeNew after a ForgottenError if you know that it is new. The cause: %w", key, t.unanswered[key])
}

// refuseRepeat keeps a transaction from writing if all that it is for has been applied.
func (t *Txn) refuseRepeat() error {
	if t.repeats == 0 || t.isNew {
		return nil
	}
	for _, m := range t.mutations {
		if m.Op != kvrpcpb.Op_Lock {
			return fmt.Errorf("nothing was written, since this request's key has committed at %d: abandon a transaction if Once returns a timestamp", t.repeats)
		}
	}
	return nil
}

func (t *Txn) findCommit(ctx context.Context, key []byte) (Timestamp, error) {
	// A commit above the start conflicts with the claim's lock. One below it has either still its own lock, or a record.
	courier := t.db.newCourier(ctx)
	found, err := ask[kvrpcpb.ScanLockResponse](courier, key, commitcall.ScanLock, &kvrpcpb.ScanLockRequest{
		MaxVersion: uint64(max(t.Start(), t.heardOf)), StartKey: key, EndKey: slices.Concat(key, []byte{0}), Limit: 1})
	if err != nil {
		return 0, withEnd(ctx, err)
	}
	if found.Error != nil {
		return 0, tikverr.ExtractKeyErr(found.Error)
	}
	if len(found.Locks) == 0 {
		told, doubt := firstCommit(courier, key, t.probeFor(key), 0)
		first, _ := onRecord(told, doubt)
		t.heardOf = max(t.heardOf, first)
		return told, doubt
	}
	lock := txnlock.NewLock(found.Locks[0])
	if _, err := t.db.stock.GetLockResolver().ResolveLocks(courier.backoff, uint64(t.Start()), []*txnlock.Lock{lock}); err != nil {
		return 0, withEnd(ctx, err)
	}
	return 0, tikverr.NewErrWriteConflictWithArgs(uint64(t.Start()), lock.TxnID, 0, key, kvrpcpb.WriteConflict_Optimistic)
}

// probeFor passes over expired commits only for a key that is known to have been used again, and for the keys below it.
func (t *Txn) probeFor(key []byte) uint64 {
	for _, reused := range t.usedAgain {
		if strings.HasPrefix(string(key)+"/", reused) {
			return sequence.ProbeStart
		}
	}
	return sequence.ProbeFirst
}

// firstCommit returns the commit that is remembered for a key, or zero. No read shows a commit that only
// locked its key, but a conflict does. So it sends a prewrite that takes no lock, with a start below all commits.
//
// Known, unless zero, is the answer to ProbeFirst. An earlier release's store dates a restored commit rightly only for that probe.
// To the others it gives the backup's time, but the commit can be recognized by its start, which is just below its true time.
func firstCommit(courier *courier, key []byte, start uint64, known Timestamp) (Timestamp, error) {
	reply, err := ask[kvrpcpb.PrewriteResponse](courier, key, commitcall.Prewrite, &kvrpcpb.PrewriteRequest{
		StartVersion: start, MinCommitTs: start + 1, PrimaryLock: key, Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_CheckNotExists, Key: key}}})
	if err != nil {
		return 0, err
	}
	refusals := reply.Errors
	switch {
	case len(refusals) == 0 || strings.Contains(refusals[0].Retryable, commitcall.RestartedText): // A store looks for conflicts first.
		return 0, nil
	case refusals[0].Conflict.GetConflictCommitTs() != 0:
		if Timestamp(refusals[0].Conflict.ConflictTs+1) == known {
			return known, nil
		}
		return Timestamp(refusals[0].Conflict.ConflictCommitTs), nil
	}
	if forgotten := sequence.ParseForgotten(refusals[0].Abort); forgotten != nil {
		return 0, forgotten
	}
	return 0, tikverr.ExtractKeyErr(refusals[0])
}
