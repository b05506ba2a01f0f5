package control

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var errNamesPassedOn = status.Error(codes.FailedPrecondition, pb.ErrNamesPassedOn.Error())

// A nameCall is a kind of call on a name.
type nameCall int

const (
	movesName nameCall = iota
	// movesSinksName may go on after a demotion. A sink resumes from its destination, and the log has yet to end.
	movesSinksName
	// givesLease is a promise even if it leaves the record alone.
	givesLease
)

// A namePlace is what a promoted cluster must know of a name for its reader to go on.
type namePlace struct {
	exists, lacksRows bool
	ts                uint64
}

func placeOf(r *pb.HorizonRecord, name string) namePlace {
	h := horizon.Find(r, name)
	return namePlace{h != nil, h.LacksRows(), h.GetTs()}
}

// changeName is the way of every client's call to the record of names. Once a demotion
// has passed that on, it refuses whatever the promoted cluster would not know of.
func (s *server) changeName(ctx context.Context, name string, call nameCall, change func(*pb.HorizonRecord) error) error {
	return s.horizon.Update(ctx, func(r *pb.HorizonRecord) error {
		if call != movesSinksName && s.hasPassedOnSinks() { // That is read after r. See passNamesOn.
			trial := proto.CloneOf(r)
			if call == givesLease || change(trial) == nil && placeOf(trial, name) != placeOf(r, name) {
				return errNamesPassedOn
			}
		}
		existed := horizon.Find(r, name) != nil
		err := change(r)
		if doubt := s.doubt(); err == nil && !existed && doubt.Covers(r, horizon.Find(r, name)) {
			doubt.End(r, name)
		}
		return err
	})
}

func (s *server) callOf(req *pb.AckHoldRequest) nameCall {
	if req.By != nil || req.Claim.GetOwner() == pb.SinkOwner || sinks.Uses(s.sinks.Local(), req.Name) {
		return movesSinksName
	}
	return movesName
}

// passNamesOn follows the record that the sinks have been passed on. It returns the names as they will stay, once no worker has a lease any longer.
func (s *server) passNamesOn(ctx context.Context, now timestamp.TS) (*pb.HorizonRecord, error) {
	// The write of a call that is under way then fails, and is judged again.
	if err := s.horizon.Update(ctx, func(r *pb.HorizonRecord) error { r.SetBacks++; return nil }); err != nil {
		return nil, err
	}
	r, err := s.latestHorizon(ctx)
	if err == nil && !sleep.For(ctx, horizon.LeasesEnd(r).Sub(now)) {
		err = ctx.Err()
	}
	return r, err
}

// doubt is 0 after a planned switchover, which carries every name.
func (s *server) doubt() horizon.Doubt {
	end := s.oracle.Lineage().SinksUnknown()
	if s.roster.Local().SeenSetBack {
		end = max(end, 1)
	}
	return horizon.Doubt(end)
}

// allNamesBack returns the doubt that an operator has ended for all names, or 0. A promoted cluster inherits the doubt, and must inherit that too.
func (s *server) allNamesBack(r *pb.HorizonRecord) uint64 {
	if doubt := s.doubt(); s.node.Version.Active() >= version.Fifth && doubt.IsNew(r, pb.RecoveryHold) {
		return uint64(doubt)
	}
	return 0
}

// describeName answers for one name, or with "" for all.
func (s *server) describeName(r *pb.HorizonRecord, name string) *pb.ListHoldsResponse {
	resp := &pb.ListHoldsResponse{Holds: s.policy().List(r, name), Horizon: r.Horizon}
	if doubt := s.doubt(); name != "" && doubt != 0 {
		resp.NotLost = doubt.IsNew(r, name)
		resp.Restored = !resp.NotLost
		for _, h := range resp.Holds {
			h.InDoubt = doubt.Covers(r, h)
		}
	}
	return resp
}
