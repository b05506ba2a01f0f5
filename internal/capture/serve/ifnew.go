package serve

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/timestamp"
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
func (r *request) chooseBeginning(hold *pb.Hold, mayBeLost bool) error {
	if r.consumer == "" || r.hasFrom {
		return nil
	}
	if r.ifNew.snapshot {
		r.snapshot = hold == nil || hold.LacksRows()
		r.rolling = r.snapshot && r.ifNew.rolling
	}
	switch {
	case hold != nil || r.snapshot || r.ifNew.from != nil:
		return nil
	case mayBeLost:
		return consumerMayBeLost(r.consumer)
	case !r.ifNew.now:
		return consumerUnknown(r.consumer)
	}
	return nil
}
