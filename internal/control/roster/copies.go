package roster

import (
	"fmt"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// AcceptCopy records an operator's word that the copied directory from which a store has made a start counts as its original.
func AcceptCopy(r *pb.RosterRecord, id, incarnation uint64) error {
	s := Find(r, id)
	if s.GetIncarnation() != incarnation {
		return fmt.Errorf("store %d has restarted meanwhile", id)
	}
	if !s.CopyAccepted() {
		r.Version++
		s.CopyAcceptedIn, s.Version = incarnation, r.Version
	}
	return nil
}
