package oracle

import "github.com/rangefeed/rangefeed/proto/pb"

// DecisionLog returns the setting of the log of decisions, which may be nil.
func (o *Oracle) DecisionLog() *pb.DecisionLog { return o.record.Local().DecisionLog }
