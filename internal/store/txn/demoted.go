package txn

import (
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Never is the [Command.First] of a demoted cluster. No transaction can then lock a key, or commit its primary.
const Never = timestamp.Max

// refuseEarlier answers a prewrite or a part of a transaction that began below r.First.
func (r *Range) refuseEarlier() Outcome {
	if r.First == Never {
		return refusePrewrite(Abort("%v", pb.ErrDemoted))
	}
	return Outcome{Reply: BeginAgain(ErrRestarted)}
}
