package placement

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Obey sets the operator's standing orders, which may be nil, for the calls of Observe that follow.
func (p *Planner) Obey(orders *pb.PlacementOrders) { p.orders = orders }

// Evacuated reports whether an operator has said that a store is to lead nothing.
func Evacuated(s *pb.StoreInfo, orders *pb.PlacementOrders) bool {
	return slices.Contains(orders.GetEvacuatedStores(), s.Id) || slices.Contains(orders.GetEvacuatedZones(), s.Zone)
}

// payForCopies lets time pay for the bytes that moves have been allowed to copy.
func (p *Planner) payForCopies(elapsed time.Duration) {
	rate := float64(p.orders.GetBytesPerSecond())
	if p.owedBytes -= rate * elapsed.Seconds(); rate == 0 {
		p.owedBytes = 0
	}
	p.owedBytes = max(p.owedBytes, -rate) // A second's worth may be saved up.
}

// mayCopy reports whether a move may begin now, for all that the orders say. An operator's own moves always may.
func (p *Planner) mayCopy(reason Reason) bool {
	return reason == Requested || reason == Scatter || !p.orders.GetPaused() && p.owedBytes <= 0
}

// noteCopy follows the beginning of a task.
func (p *Planner) noteCopy(t *Task) {
	if p.orders.GetBytesPerSecond() != 0 && t.Reason != Requested && t.Reason != Scatter {
		p.owedBytes += float64(t.copies)
	}
}
