package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A verb that follows a start of control asks again in each startingInterval, for startingWait.
const startingWait, startingInterval = 30 * time.Second, 200 * time.Millisecond

// onceControlServes repeats a call, which must be harmless, while control may be starting.
func onceControlServes(ctx context.Context, call func(context.Context) error) error {
	for began := time.Now(); ; {
		err := call(ctx)
		refusal, refused := errors.AsType[*client.AdminError](err)
		op, failed := errors.AsType[*net.OpError](err)
		starting := refused && refusal.Status == http.StatusServiceUnavailable || failed && op.Op == "dial"
		if !starting || time.Since(began) > startingWait || !sleep.For(ctx, startingInterval) {
			return err
		}
	}
}
