package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// An ifNew says where a consumer begins if the cluster does not know its name. The zero value does not say.
type ifNew struct {
	now      bool
	from     *timestamp.TS
	snapshot bool
	rolling  bool // The kind of snapshot.
}

func (n ifNew) given() bool { return n != ifNew{} }

func parseIfNew(text string) (ifNew, error) {
	switch text {
	case pb.IfNewNow:
		return ifNew{now: true}, nil
	case pb.IfNewSnapshot, pb.IfNewRolling:
		return ifNew{snapshot: true, rolling: text == pb.IfNewRolling}, nil
	}
	ts, err := timestamp.Parse(text)
	if err != nil {
		return ifNew{}, fmt.Errorf("if_new must be snapshot, rolling, now or a timestamp, not %q", text)
	}
	return ifNew{from: &ts}, nil
}

// chooseBeginning decides how a feed without a from begins, given its consumer's hold, which is nil for an unknown name.
// Only the reader can say where such a name begins: if it is misspelt, or was deleted or lost, the present would skip changes.
// So would a snapshot for a name that was lost, since its reader has a copy, and a snapshot has no deletes.
func (s *Server) chooseBeginning(ctx context.Context, r *request, hold *pb.Hold, mayBeLost bool) error {
	if r.consumer == "" || r.hasFrom {
		return nil
	}
	if r.ifNew.snapshot {
		r.snapshot = hold == nil || hold.LacksRows()
		r.rolling = r.snapshot && r.ifNew.rolling
	}
	switch {
	case hold != nil || r.snapshot && !r.ifNew.snapshot || r.ifNew.from != nil:
		return nil
	case mayBeLost:
		return s.refuseLostName(ctx, r.consumer, r.Keys)
	case !r.ifNew.given():
		return consumerUnknown(r.consumer)
	}
	return nil
}

// refuseLostName offers a beginning that misses nothing, as long as a rebuild of control holds the history of the names that it has lost.
func (s *Server) refuseLostName(ctx context.Context, name string, keys span.Set) error {
	advice := "If it is not new, give its saved position, or empty what it has built and treat it as new"
	held, err := s.cfg.Control.Consumer(ctx, pb.RecoveryHold)
	if err != nil && !errors.Is(err, uplink.ErrNoConsumer) {
		return err
	}
	horizons, err := s.cfg.Control.Horizons(ctx)
	if err != nil {
		return err
	}
	if held != nil && timestamp.TS(held.Ts) >= horizons.Bottom() {
		advice = fmt.Sprintf("If it had finished its snapshot and was reading, start it with if_new=%d, which misses nothing and repeats the changes since then",
			uint64(max(timestamp.TS(held.Ts), horizons.Highest(keys.Spans()...))))
	}
	return httpapi.Errorf(http.StatusConflict, httpapi.CodeConsumerUnknown, "this cluster was restored or rebuilt, and has no consumer named %q: if the name was lost then, "+
		"a new beginning would skip changes and deletes. %s. If it is new, say so with `rangefeed consumer delete %s`, or for all names with `rangefeed consumer delete %s`, "+
		"and start it again", name, advice, name, pb.RecoveryHold)
}

// nameInDoubt refuses to resume by a name alone after a disaster. Only a saved position shows whether its reader has had commits that are lost.
func nameInDoubt(h *pb.Hold) *httpapi.Error {
	return httpapi.Errorf(http.StatusConflict, httpapi.CodeHistoryDiverged, "this cluster was restored, and cannot tell whether %[1]q had read commits that are now lost. "+
		"Give its saved position. Or empty what it has built, run `rangefeed consumer delete %[1]s`, and start it with if_new=snapshot. "+
		"Or, if you know that it had read everything up to %[2]d and nothing within the loss that `rangefeed status` shows, run `rangefeed consumer ack %[1]s %[2]d`, and start it again",
		h.Name, h.HeldFrom())
}
