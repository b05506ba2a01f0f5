package control

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// confirmTolerance is how far the time that an operator gives may be from control's clocks.
	confirmTolerance = 5 * time.Minute
	// clockInterval is how often the clocks are compared with the timestamps.
	clockInterval = 10 * time.Second
)

// clockOffset returns how far control's clocks are ahead of a recent timestamp, or zero if they are close.
func (s *server) clockOffset(recent timestamp.TS) time.Duration {
	if offset := s.quorum.Now().Sub(recent.Time()); offset.Abs() > oracle.MaxStep/2 {
		return offset.Round(time.Second)
	}
	return 0
}

// watchClock vouches for the clocks if it can. It logs why there is no oracle, or that its timestamps are not at the clocks' time.
func (s *server) watchClock(ctx context.Context) {
	every(ctx, clockInterval, func() {
		_ = s.oracle.Vouch(ctx) // If it fails, the doubt is logged.
		_, mark := s.oracle.Bounds()
		if err := cmp.Or(s.oracle.Doubt(), s.oracle.Behind()); err != nil {
			s.node.Log.Error("there is no oracle: " + err.Error())
		} else if offset := s.clockOffset(mark); offset != 0 && s.oracle.Active() {
			s.node.Log.Warn("control's clocks disagree with the timestamps; see RangefeedClocksDisagree in the runbook", "clocks_ahead_by", offset)
		}
	})
}

func (s *server) getClock(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.Query(r).Err(); err != nil {
		return err
	}
	now, err := s.now(r.Context())
	return answer(w, adminapi.Clock{Now: now}, err)
}

// postConfirmClock takes an operator's word that control's clocks are right, and waits until timestamps follow them.
func (s *server) postConfirmClock(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	p.Require("time")
	given, _ := p.Timestamp("time")
	if err := p.Err(); err != nil {
		return err
	}
	if err := s.servingButForOperator(); err != nil {
		return answer(w, nil, err)
	}
	wall := s.quorum.Now()
	if wall.Sub(given.Time()).Abs() > confirmTolerance {
		return httpapi.Conflict("control's clocks say %s, which is over %s from the time given: correct whichever is wrong",
			wall.UTC().Format(time.RFC3339), confirmTolerance)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*quorumWait)
	defer cancel()
	if err := s.oracle.ConfirmClock(ctx, wall); err != nil {
		return answer(w, nil, err)
	}
	if awaited := s.oracle.Awaited().Time(); awaited.Sub(wall) > oracle.MaxStep {
		return httpapi.Conflict("control's clocks are confirmed at %s, but a node has heard a timestamp of %s, and the oracle hands out none until then: "+
			"if control's disks were set back, restore the latest; otherwise wait", wall.UTC().Format(time.RFC3339), awaited.Format(time.RFC3339))
	}
	for {
		now, err := s.oracle.NextForNode(ctx, 1)
		switch lead := now.Time().Sub(wall); {
		case err == nil && lead > confirmTolerance:
			return httpapi.Conflict("timestamps are %s ahead of the clocks, and cannot go back", lead.Round(time.Second))
		case err == nil && lead >= 0:
			return answer(w, struct{}{}, nil)
		case !sleep.For(ctx, watchInterval):
			return httpapi.Unavailable("timestamps have not reached the clocks' time yet")
		}
	}
}

// checkFoundingClock keeps data out of a cluster that was founded far in the future, which nothing could
// undo. Control had no earlier timestamp to judge its clocks by, so until the first range the stores' clocks judge them.
func (s *server) checkFoundingClock(ctx context.Context, store timestamp.TS) error {
	if store == 0 || s.roster.Local().FirstRange != nil {
		return nil
	}
	now, err := s.now(ctx)
	if err != nil {
		return unavailable(err)
	}
	if now.Sub(store) > oracle.MaxOutage {
		return status.Errorf(codes.OutOfRange, "this new cluster's timestamps are at %s, and this store's clock says %s: if the store is wrong, correct its clock; "+
			"otherwise correct control's clocks and empty every node's directory, none of which holds data yet", now.Time().Format(time.RFC3339), store.Time().Format(time.RFC3339))
	}
	return nil
}
