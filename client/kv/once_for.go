package kv

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
)

// A request locks its key with requestSuffix too, both alone and followed by its digest.
const requestSuffix = "/request/"

var errJustForgotten = errors.New("this request's key was used before, and the horizon has just passed what it was used for; if you send it again, it counts as new")

// A ReusedError says that the key of a request has been used for another. The transaction should be abandoned.
type ReusedError struct {
	// Commit is when the other one committed.
	Commit Timestamp
}

func (e *ReusedError) Error() string {
	return fmt.Sprintf("this key was used at %d for another request, so this one has not been applied: give each request its own key", e.Commit)
}

// OnceFor is [Txn.Once] with the request's content, which must be the same bytes in every repeat.
// It returns a [*ReusedError] if the key has committed with other content.
func (t *Txn) OnceFor(ctx context.Context, key, request []byte) (Timestamp, error) {
	told, doubt := t.claim(ctx, key)
	first, err := onRecord(told, doubt)
	if err != nil {
		return 0, err
	}
	anyRequest, thisRequest := requestKeys(key, request)
	if first == 0 {
		err = errors.Join(t.Lock(anyRequest), t.Lock(thisRequest))
	} else {
		err = t.checkSame(ctx, first, key, anyRequest, thisRequest)
	}
	if err != nil {
		return 0, err
	}
	return told, doubt
}

// checkSame refuses a request that is not the one which committed at first. The absence of its own key
// proves nothing, since the first may have had no content, and the horizon may pass it at any moment.
func (t *Txn) checkSame(ctx context.Context, first Timestamp, key, anyRequest, thisRequest []byte) error {
	if ts, err := onRecord(t.findCommit(ctx, thisRequest)); err != nil || ts == first {
		return err
	}
	if ts, err := onRecord(t.findCommit(ctx, anyRequest)); err != nil {
		return err
	} else if ts == first {
		return &ReusedError{first}
	}
	if ts, err := onRecord(t.findCommit(ctx, key)); err != nil || ts == first {
		return err
	}
	return errJustForgotten
}

// onRecord returns the commit that the stores know of, even if a loss has put it in doubt.
func onRecord(ts Timestamp, err error) (Timestamp, error) {
	if forgotten, ok := errors.AsType[*ForgottenError](err); ok {
		return forgotten.Commit, nil
	}
	return ts, err
}

func requestKeys(key, request []byte) (anyRequest, thisRequest []byte) {
	const digestBytes = 2 * sha256.Size
	if room := change.MaxKeyBytes - len(requestSuffix) - digestBytes; len(key) > room {
		key = fmt.Appendf(nil, "%s%x", key[:room-digestBytes], sha256.Sum256(key))
	}
	anyRequest = slices.Concat(key, []byte(requestSuffix))
	return anyRequest, fmt.Appendf(nil, "%s%x", anyRequest, sha256.Sum256(request))
}

// writesAsRequest describes the writes, or returns nil if they may differ between two tries of one request.
func (t *Txn) writesAsRequest() (request []byte) {
	for _, key := range slices.Sorted(maps.Keys(t.mutations)) {
		m := t.mutations[key]
		if t.hasRead || t.repeats != 0 || m.Op == kvrpcpb.Op_Lock {
			return nil
		}
		request = fmt.Appendf(request, "%d %x %x\n", m.Op, sha256.Sum256(m.Key), sha256.Sum256(m.Value))
	}
	return request
}
