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
	"github.com/rangefeed/rangefeed/internal/sequence"
)

// A request locks its key with requestSuffix too, both alone and followed by its digest, or by noContent.
const (
	requestSuffix = "/request/"
	noContent     = "unknown"
)

var errJustForgotten = errors.New("this request's key was used before, and the horizon has just passed what it was used for; if you send it again, it counts as new")

// ErrClaimed says that a request has come twice in one transaction. That may still commit, if you leave the repeat out.
var ErrClaimed = errors.New("this transaction has already asked for this request's key, and must not apply it twice: leave the repeat out")

// A ReusedError says that the key of a request has been used for another. The transaction should be abandoned.
type ReusedError struct {
	// Commit is when the other one committed. It is zero if that is in the same transaction.
	Commit Timestamp
}

func (e *ReusedError) Error() string {
	if e.Commit == 0 {
		return "this transaction has already used this key for another request: give each request its own key"
	}
	return fmt.Sprintf("this key was used at %d for another request, so this one has not been applied: give each request its own key", e.Commit)
}

// OnceFor is [Txn.Once] with the request's content, which must be the same bytes in every repeat.
// It returns a [*ReusedError] if the key has committed with other content.
func (t *Txn) OnceFor(ctx context.Context, key, request []byte) (Timestamp, error) {
	return t.once(ctx, key, digest(request))
}

func digest(request []byte) string { return fmt.Sprintf("%x", sha256.Sum256(request)) }

// once takes the digest of the request's content, or noContent.
func (t *Txn) once(ctx context.Context, key []byte, content string) (Timestamp, error) {
	switch earlier, claimed := t.claimed[string(key)]; {
	case claimed && earlier != content && earlier != noContent && content != noContent:
		return 0, &ReusedError{}
	case claimed:
		return 0, ErrClaimed
	}
	told, doubt := t.claim(ctx, key)
	first, err := onRecord(told, doubt)
	if err != nil {
		return 0, err
	}
	anyRequest := anyRequestKey(key)
	thisRequest := slices.Concat(anyRequest, []byte(content))
	if first != 0 && t.probeFor(key) == sequence.ProbeFirst {
		last, err := t.lastUse(ctx, first, key, anyRequest)
		if err != nil {
			return 0, withEnd(ctx, err)
		} else if last > first {
			t.usedAgain = append(t.usedAgain, string(key)+"/", string(anyRequest))
			return t.once(ctx, key, content)
		}
	}
	if first == 0 {
		if t.claimed == nil {
			t.claimed = map[string]string{}
		}
		t.claimed[string(key)] = content
		err = errors.Join(t.Lock(anyRequest), t.Lock(thisRequest))
	} else if content != noContent {
		err = t.checkSame(ctx, first, key, anyRequest, thisRequest)
	}
	if err != nil {
		return 0, err
	}
	return told, doubt
}

// lastUse returns the commit of the last request that used a key, which only a restored cluster can have more than one of.
// A new use commits anyRequest too. An earlier release may commit the key alone, whether for a new use or for a repeat.
func (t *Txn) lastUse(ctx context.Context, first Timestamp, key, anyRequest []byte) (Timestamp, error) {
	courier := t.db.newCourier(ctx)
	told, doubt := firstCommit(courier, key, sequence.ProbeLast, first)
	last, err := onRecord(told, doubt)
	if err != nil || last == 0 {
		return 0, err
	}
	use, err := onRecord(firstCommit(courier, anyRequest, sequence.ProbeStart, first))
	if err != nil || use == last {
		return use, err
	}
	forgotten, _ := errors.AsType[*ForgottenError](doubt)
	if use == 0 && last == first && (forgotten == nil || !forgotten.Ambiguous) {
		return first, nil
	}
	return 0, &ForgottenError{Commit: last, Ambiguous: true}
}

// checkSame refuses a request that is not the one which committed at first. The absence of its own key
// proves nothing, since the first may be of an earlier release, and the horizon may pass it at any moment.
func (t *Txn) checkSame(ctx context.Context, first Timestamp, key, anyRequest, thisRequest []byte) error {
	for _, same := range [][]byte{thisRequest, slices.Concat(anyRequest, []byte(noContent))} {
		if ts, err := onRecord(t.findCommit(ctx, same)); err != nil || ts == first {
			return err
		}
	}
	if ts, err := onRecord(t.findCommit(ctx, anyRequest)); err != nil {
		return err
	} else if ts == first {
		return t.reused(ctx, first, anyRequest)
	}
	if ts, err := onRecord(t.findCommit(ctx, key)); err != nil || ts == first {
		return err
	}
	return errJustForgotten
}

// reused refuses a request whose key has committed at first for another. If later ids are lost, that use may
// have expired, and this request may have been applied after it. The stores tell of lost ids only for a key that has no commit.
func (t *Txn) reused(ctx context.Context, first Timestamp, anyRequest []byte) error {
	_, err := t.findCommit(ctx, slices.Concat(anyRequest, []byte("none")))
	if lost, ok := errors.AsType[*ForgottenError](err); ok && lost.Until > first {
		return &ForgottenError{Until: lost.Until}
	} else if !ok && err != nil {
		return err
	}
	return &ReusedError{first}
}

// onRecord returns the commit that the stores know of, even if a loss has put it in doubt.
func onRecord(ts Timestamp, err error) (Timestamp, error) {
	if forgotten, ok := errors.AsType[*ForgottenError](err); ok {
		return forgotten.Commit, nil
	}
	return ts, err
}

func anyRequestKey(key []byte) []byte {
	const digestBytes = 2 * sha256.Size
	if room := change.MaxKeyBytes - len(requestSuffix) - digestBytes; len(key) > room {
		key = fmt.Appendf(nil, "%s%x", key[:room-digestBytes], sha256.Sum256(key))
	}
	return slices.Concat(key, []byte(requestSuffix))
}

// writesAsRequest returns a digest of the writes, or noContent if there are none or they may differ between two tries of one request.
func (t *Txn) writesAsRequest() string {
	if len(t.mutations) == 0 || t.hasRead || t.repeats != 0 || len(t.claimed) != 0 {
		return noContent
	}
	var request []byte
	for _, key := range slices.Sorted(maps.Keys(t.mutations)) {
		m := t.mutations[key]
		if m.Op == kvrpcpb.Op_Lock {
			return noContent
		}
		request = fmt.Appendf(request, "%d %x %x\n", m.Op, sha256.Sum256(m.Key), sha256.Sum256(m.Value))
	}
	return digest(request)
}
