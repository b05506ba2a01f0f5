package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A verb that takes this long looks for the reason, and then looks again so often.
const firstExplanation, explainEvery = 3 * time.Second, 10 * time.Second

// explainWait logs what is wrong with the cluster, if anything is, until stop is
// called. A call on a range without a quorum just waits, and would look like a hang.
func explainWait(ctx context.Context, admin *client.Admin) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	began := time.Now()
	var explainer sync.WaitGroup
	explainer.Go(func() {
		for pause := firstExplanation; sleep.For(ctx, pause); pause = explainEvery {
			asking, done := context.WithTimeout(ctx, statusTimeout)
			trouble := describeTrouble(admin.Status(asking))
			done()
			if trouble != "" && ctx.Err() == nil {
				slog.Warn(fmt.Sprintf("still waiting after %s: %s", time.Since(began).Round(time.Second), trouble))
			}
		}
	})
	return func() {
		cancel()
		explainer.Wait()
	}
}

// describeTrouble returns what in a status could keep a call waiting, or "".
func describeTrouble(s *client.ClusterStatus, err error) string {
	if refusal, ok := errors.AsType[*client.AdminError](err); ok && refusal.Status == http.StatusForbidden {
		return "this certificate may not see the cluster's status, which would show a range without a quorum"
	}
	if err != nil {
		return err.Error()
	}
	down := len(slices.DeleteFunc(slices.Clone(s.Stores), func(s client.StoreStatus) bool { return s.Up }))
	if down > 0 || s.Leaderless > 0 {
		return fmt.Sprintf("%d of %d stores are down, and %d of %d ranges have no leader; see `rangefeed status`", down, len(s.Stores), s.Leaderless, s.Ranges)
	}
	return ""
}
