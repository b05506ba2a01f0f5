package gateway

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A restore or a recovery can part an id from its writes. A repeated request has the same writes as the first, so the history of its keys may still tell.

// withDoubt takes a [kv.ForgottenError] out of the result of [kv.Txn.Once].
func withDoubt(first kv.Timestamp, err error) (kv.Timestamp, *kv.ForgottenError, error) {
	if doubt, ok := errors.AsType[*kv.ForgottenError](err); ok {
		return doubt.Commit, doubt, nil
	}
	return first, nil, err
}

// dispel returns nil if the record of the request's id is true, in spite of a doubt: either the
// id has committed and all the writes are there, or it is not on record and none of them was made.
func (t txn) dispel(ctx context.Context, history *backfill.Client, doubt *kv.ForgottenError) error {
	if doubt == nil {
		return nil
	}
	from, until, want := doubt.From, doubt.Until, 0
	if doubt.Commit != 0 {
		from, until, want = doubt.Commit-1, doubt.Commit, len(t.writes)
	}
	if from != 0 {
		made, err := t.countMade(ctx, history, from, until)
		if tooOld, is := errors.AsType[*timestamp.TooOldError](err); is && doubt.Commit == 0 {
			return httpapi.Unavailable("the horizon has just moved to %s; try again", tooOld.Horizon)
		} else if !is && (err != nil || made == want) {
			return err
		}
	}
	return httpapi.Errorf(http.StatusGatewayTimeout, "outcome_unknown",
		"nothing was written now, but this request may have been applied before: read its keys to find out, and send what is missing without an id. The cause: %v", doubt)
}

// checkNotAppliedSince is for a request that failed at first. If later ids are lost, its id may have expired, and it may then have succeeded.
func (t txn) checkNotAppliedSince(ctx context.Context, tx *kv.Txn, history *backfill.Client, first kv.Timestamp) error {
	_, lost, err := withDoubt(tx.Once(ctx, t.outcomeMarker("/none"))) // The stores tell of lost ids only for a key that has no commit.
	if lost == nil || lost.Until <= first {
		return err
	}
	if lost.From != 0 {
		lost.From = max(lost.From, first)
	}
	return t.dispel(ctx, history, lost)
}

// countMade returns how many changes above from, and at or below until, equal one of the request's writes.
func (t txn) countMade(ctx context.Context, history *backfill.Client, from, until timestamp.TS) (made int, _ error) {
	writes, spans := map[string]kv.Write{}, make([]span.Span, len(t.writes))
	for i, w := range t.writes {
		writes[string(w.Key)], spans[i] = w, span.Key(w.Key)
	}
	slices.SortFunc(spans, func(a, b span.Span) int { return bytes.Compare(a.Start, b.Start) })
	keys, _ := span.Union(spans...) // No key is written twice.
	err := history.Scan(ctx, backfill.Keys{Set: keys}, from, until, func(changes change.Block) error {
		for r := range changes.Records() {
			if c, w := r.Change(), writes[string(r.Key())]; c.Delete == w.Delete && bytes.Equal(c.Value, w.Value) {
				made++
			}
		}
		return nil
	})
	return made, err
}
