package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Where two histories mirror each other, only an operator knows which is wanted. These are the orders
// by which one can say so. Each names its occasion, so a flag that is left on a command line does nothing more.
//
// A restore of control brings the occasion of an order back, with the same disks and the same command line.
// So the one order that gives data up is carried out only when an operator confirms it, with a call.

// The time of Config.AcceptOldStores may be orderLifetime behind the clock, or orderLead ahead of it.
const orderLifetime, orderLead = time.Hour, time.Minute

// reminderInterval is how often a node logs that its order has yet to be carried out.
const reminderInterval = 5 * time.Second

// checkOrder refuses an order for later, which would be carried out on a running cluster once its time came.
func checkOrder(cfg Config, log *slog.Logger) error {
	given, now := cfg.AcceptOldStores, cfg.Clock()
	switch {
	case given.IsZero():
	case given.Sub(now) > orderLead || cfg.OldStoresFrom.Sub(now) > orderLead:
		return fmt.Errorf("--accept-old-stores takes the present time, which is %s, and --old-stores-from an earlier one: correct them, or this machine's clock",
			now.UTC().Format(time.RFC3339))
	case now.Sub(given) >= orderLifetime:
		log.Warn("ignoring --accept-old-stores, since its time is over an hour ago", "given", given, "now", now)
	}
	return nil
}

// abandonTimeline carries out Config.AbandonTimeline. It is no duty, since those wait while control is stopped.
func (s *server) abandonTimeline(ctx context.Context) {
	for id := s.cfg.AbandonTimeline; id != 0 && sleep.For(ctx, watchInterval); {
		if s.roster.Update(ctx, func(r *pb.RosterRecord) error { roster.Abandon(r, id); return nil }) == nil {
			s.node.Log.Warn("a timeline is abandoned, so its nodes are refused and cannot stop control", "timeline", id)
			return
		}
	}
}

// errOrderPending keeps nodes away until Config.AcceptOldStores is carried out. They would never unlearn that an id is gone.
var errOrderPending = status.Error(codes.Unavailable, orderPending)

const orderPending = "control has yet to carry out --accept-old-stores, and admits no node until then: give every control node the same flags, " +
	"and run `rangefeed store accept-old`. If the flags are left over from before a restore, restart control without them"

func (s *server) remindOfOrder(ctx context.Context) {
	for !s.cfg.AcceptOldStores.IsZero() && sleep.For(ctx, reminderInterval) {
		if s.serving() == nil && s.mustAcceptOldStores() {
			s.node.Log.Warn(orderPending)
		}
	}
}

func requireConfirmation(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	if p.Require("confirm"); !p.Bool("confirm") {
		p.Fail(`"confirm" must be true, since this can give up commits`)
	}
	return p.Err()
}

// postAcceptOldStores confirms Config.AcceptOldStores, and waits until the oracle has carried it out.
func (s *server) postAcceptOldStores(w http.ResponseWriter, r *http.Request) error {
	if err := requireConfirmation(w, r); err != nil {
		return err
	}
	if err := s.serving(); err != nil {
		return answer(w, nil, err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*quorumWait)
	defer cancel()
	given, now := s.cfg.AcceptOldStores, s.cfg.Clock()
	if given.IsZero() || now.Sub(given) >= orderLifetime {
		return httpapi.Conflict("start every control node with --accept-old-stores and --old-stores-from first, no more than an hour before this; see docs/backup.md")
	}
	err := s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		if given.Unix() > r.AcceptedOldStores { // The oracle may have been given a later present than this node.
			r.ConfirmedOldStores = max(r.ConfirmedOldStores, given.Unix(), now.Unix())
		}
		return nil
	})
	for err == nil && s.mustAcceptOldStores() {
		if !sleep.For(ctx, watchInterval) {
			err = errors.New("the oracle has yet to carry out the order: if that lasts, give every control node the same flags")
		}
	}
	return answer(w, struct{}{}, err)
}

func (s *server) mustAcceptOldStores() bool {
	given := s.cfg.AcceptOldStores
	return !given.IsZero() && given.Unix() > s.roster.Local().AcceptedOldStores && s.cfg.Clock().Sub(given) < orderLifetime
}

// acceptOldStores carries out Config.AcceptOldStores. The counts are what makes a timestamp settled, so they go only after that.
func (s *server) acceptOldStores(ctx context.Context) error {
	if !s.mustAcceptOldStores() || s.roster.Local().ConfirmedOldStores < s.cfg.AcceptOldStores.Unix() {
		return nil
	}
	if err := s.oracle.Unsettle(ctx); err != nil {
		return err
	}
	if err := s.counters.Update(ctx, func(r *pb.CountersRecord) error { r.Counters = nil; return nil }); err != nil {
		return err
	}
	err := s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		if r.AcceptedOldStores >= s.cfg.AcceptOldStores.Unix() { // Stores may have joined since.
			return nil
		}
		roster.ForgetDisks(r, timestamp.At(cmp.Or(s.cfg.OldStoresFrom, s.cfg.Clock())))
		roster.Recall(r)
		// The other nodes may have been given a later present, and must not take that for a second order.
		r.AcceptedOldStores = max(r.AcceptedOldStores, r.ConfirmedOldStores, s.cfg.Clock().Unix())
		return nil
	})
	if err == nil {
		s.node.Log.Warn("each store is now admitted with any disk that is no later than --old-stores-from, and consumers' earlier positions are refused")
	}
	return err
}
