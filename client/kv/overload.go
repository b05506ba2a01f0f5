package kv

import (
	"context"
	"errors"

	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/rangefeed/rangefeed/internal/window"
)

// ErrOverloaded says that a call was refused before it was sent, so nothing was written. The cluster, the network or this process
// has more to do than it can finish in time. Test for it with errors.Is. The call may be made again, but is better dropped or put off.
var ErrOverloaded = window.ErrOverloaded

// inWindow runs a call once it has a place. A caller that has a place of its own, as the HTTP gateway's do, waits for no other.
func inWindow[T any](ctx context.Context, enter func(context.Context) (*window.Place, error), call func(*window.Place) (T, error)) (result T, err error) {
	if place := window.PlaceOf(ctx); place != nil {
		return call(place)
	}
	place, err := enter(ctx)
	if err != nil {
		return result, err
	}
	ending := window.Unmeasured
	defer func() { place.Leave(ending) }() // The caller's own code may panic.
	result, err = call(place)
	if err == nil {
		ending = window.Succeeded
	} else if IsOverload(err) {
		ending = window.Refused
	} else if errors.Is(err, context.DeadlineExceeded) {
		ending = window.TimedOut
	}
	return result, err
}

// IsOverload reports whether a call has failed for want of room, in this process or in a store. It has written nothing, and may succeed later.
func IsOverload(err error) bool {
	if _, unknown := errors.AsType[*UnknownError](err); unknown {
		return false
	}
	refusal, ok := errors.AsType[*tikverr.ErrRetryable](err)
	return errors.Is(err, ErrOverloaded) || ok && isOverload(refusal.Retryable)
}
