package httpapi

import (
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Loss declares that the cluster may lack commits that were once acknowledged, above From and at or below Until.
type Loss struct {
	ID    string       `json:"id"`
	From  timestamp.TS `json:"from"`
	Until timestamp.TS `json:"until"`
	Cause string       `json:"cause"`
}

func (l Loss) String() string {
	return fmt.Sprintf("commits between %s and %s may be lost, because %s", l.From.Time().Format(time.RFC3339), l.Until.Time().Format(time.RFC3339), l.Cause)
}

// LossesOf decodes losses.
func LossesOf(encoded []*pb.Loss) (losses []Loss) {
	for _, l := range encoded {
		losses = append(losses, Loss{ID: l.Id, From: timestamp.TS(l.From), Until: timestamp.TS(l.Until), Cause: l.Cause})
	}
	return losses
}
