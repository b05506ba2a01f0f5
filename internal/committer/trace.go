package committer

import (
	"context"
	"errors"
)

// ErrNotSpoiled fails a call that was to be spoiled, and would commit in two phases. It has sent nothing.
var ErrNotSpoiled = errors.New("only a sequenced commit can be spoiled")

// A Trace lets a benchmark shape one call of client/kv, and see what that took.
type Trace struct {
	// Spoil is that of [Txn]. The call then makes one attempt, and fails.
	Spoil bool
	// Inserts are keys of the call that must have no value yet.
	Inserts [][]byte

	// Attempts counts those that were sent as parts.
	Attempts int
	// Lost says that a copy of some part went unanswered, and Committed that the last attempt has.
	Lost, Committed bool
}

type traceKey struct{}

// WithTrace returns a context for the call.
func WithTrace(ctx context.Context, t *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, t)
}

// TraceOf returns the trace in ctx, or nil.
func TraceOf(ctx context.Context) *Trace {
	t, _ := ctx.Value(traceKey{}).(*Trace)
	return t
}

// Note counts an attempt, unless t is nil.
func (t *Trace) Note(v Verdict) {
	if t != nil && v.End != TooLarge {
		t.Attempts, t.Lost, t.Committed = t.Attempts+1, t.Lost || v.Lost, v.End == Committed
	}
}
