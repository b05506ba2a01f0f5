package serve

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// sparesSpans reports whether a consumer's hold may be for its own keys alone.
func (s *Server) sparesSpans() bool { return s.node.Version.Active() >= version.Fourth }

// horizonOf returns the timestamp from which all of some keys have their history.
func (s *Server) horizonOf(ctx context.Context, keys span.Set) (timestamp.TS, error) {
	if keys.Whole() || !s.sparesSpans() {
		return s.cfg.Control.Horizon(ctx)
	}
	of, err := s.cfg.Control.Horizons(ctx)
	return of.Highest(keys.Spans()...), err
}

// horizonFor takes the horizon of all keys, and asks for that of r's own only if the difference can matter.
func (s *Server) horizonFor(ctx context.Context, r *request, hold *pb.Hold, ofAll timestamp.TS) (timestamp.TS, error) {
	givenBelow := (r.hasFrom || r.ifNew.from != nil) && r.From < ofAll
	if !givenBelow && (hold == nil || timestamp.TS(hold.Ts) >= ofAll) {
		return ofAll, nil
	}
	own, err := s.horizonOf(ctx, r.Keys)
	return min(ofAll, own), err
}

// claimKeys adds r's keys to its claim, and reports whether its hold has yet to be told of them.
func (s *Server) claimKeys(r *request, hold *pb.Hold, claim *pb.Claim) (news bool) {
	if !s.sparesSpans() {
		return false
	}
	claim.Keys, claim.SomeKeys = pb.HoldKeys(r.Keys), r.sink && r.snapshot
	return !hold.GetKeys().Cover(r.Keys)
}
