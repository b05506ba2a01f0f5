package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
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
	if l.From == 0 {
		return fmt.Sprintf("commits up to %s may be lost, because %s", l.Until.Time().Format(time.RFC3339), l.Cause)
	}
	return fmt.Sprintf("commits between %s and %s may be lost, because %s", l.From.Time().Format(time.RFC3339), l.Until.Time().Format(time.RFC3339), l.Cause)
}

// LossesOf decodes losses.
func LossesOf(encoded []*pb.Loss) (losses []Loss) {
	for _, l := range encoded {
		losses = append(losses, Loss{ID: l.Id, From: timestamp.TS(l.From), Until: timestamp.TS(l.Until), Cause: l.Cause})
	}
	return losses
}

// Encode is the inverse of LossesOf.
func (l Loss) Encode() *pb.Loss {
	return &pb.Loss{Id: l.ID, From: uint64(l.From), Until: uint64(l.Until), Cause: l.Cause}
}

// DataLost refuses a feed or an audit that overlaps some losses. It returns nil if there are none.
func DataLost(unaccepted []*pb.Loss) error {
	if len(unaccepted) == 0 {
		return nil
	}
	losses := LossesOf(unaccepted)
	e := Errorf(http.StatusConflict, CodeDataLost, "%s", ExplainLosses(losses))
	e.Losses = losses
	return e
}

// ExplainLosses says what may be lost, and how a reader goes on.
func ExplainLosses(losses []Loss) string {
	var ids, descriptions []string
	for _, l := range losses {
		ids, descriptions = append(ids, l.ID), append(descriptions, l.String())
	}
	return fmt.Sprintf("%s. To go on without them, add --accept-loss %s to the command, or accept_loss to the request; nothing needs reloading for that",
		strings.Join(descriptions, "; "), strings.Join(ids, ","))
}

// AcceptedLosses returns the ids in a query's accept_loss, which may be repeated or have commas between them.
func (p *Params) AcceptedLosses() (ids []string) {
	for _, list := range p.repeated("accept_loss") {
		ids = append(ids, strings.Split(string(list), ",")...)
	}
	return ids
}

// UnknownLosses returns a warning of the first accepted id that names none of a cluster's losses, or "". It suits a header.
// Such an id is not refused, since it may stay on a command line after its loss has been forgotten.
func UnknownLosses(accepted []string, losses []*pb.Loss) string {
	for _, id := range accepted {
		if id != "" && !slices.ContainsFunc(losses, func(l *pb.Loss) bool { return l.Id == id }) {
			return fmt.Sprintf("the accepted id %+.64q names no loss that the cluster remembers, and has no effect; `rangefeed status` shows the losses", id)
		}
	}
	return ""
}

// Warn adds a warning to a reply, unless it is empty.
func Warn(w http.ResponseWriter, warning string) {
	if warning != "" {
		w.Header().Set("Rangefeed-Warning", warning)
	}
}
