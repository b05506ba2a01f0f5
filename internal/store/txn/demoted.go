package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Never is the [Command.First] of a demoted cluster. No transaction can then lock a key, or commit its primary.
const Never = timestamp.Max

// aboveCeiling answers a commit above r.Ceiling. Unless the cluster is demoted, that waits for news from control.
func (r *Range) aboveCeiling() Outcome {
	if r.First == Never {
		return Outcome{Reply: &kvrpcpb.CommitResponse{Error: Abort("%v", pb.ErrDemoted)}}
	}
	return Outcome{Wait: &Wait{Fence: true}}
}

// refuseEarlier answers a prewrite or a part of a transaction that began below r.First.
func (r *Range) refuseEarlier() Outcome {
	if r.First == Never {
		return refusePrewrite(Abort("%v", pb.ErrDemoted))
	}
	return Outcome{Reply: BeginAgain(ErrRestarted)}
}
