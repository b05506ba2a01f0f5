package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/store/parting"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// markInterval is how often a store that has parted from a peer looks for replicas that have caught up since.
const markInterval = time.Second

// The parter makes the disk ready for a parting, and passes the parting on to control. Package parting has the rules.
type parter struct {
	*base
	rejoin   *rejoin.Tracker
	parting  *parting.Tracker
	replicas *registry
	storage  *storage

	ask    func(*pb.PartRequest)
	markAt time.Duration
}

// tick must follow a drain, so that all that the peers have said is written.
func (pt *parter) tick() {
	switch {
	case !pt.rejoin.OnRecord():
	case pt.parting.PartFromAbsent():
		pt.prepareDisk()
	case pt.clock.Now >= pt.markAt:
		pt.markAt = pt.clock.Now + markInterval
		if pt.parting.Apart() && pt.markReplicas() {
			pt.storage.requestSync()
		}
	}
}

// partFromAll implements [Host.PartFromAll].
func (pt *parter) partFromAll() bool {
	if !pt.rejoin.OnRecord() {
		return false
	}
	pt.parting.PartFromAll()
	pt.prepareDisk()
	return true
}

func (pt *parter) prepareDisk() {
	pt.markReplicas()
	pt.parting.AwaitSync(pt.storage.requestSync())
}

// markReplicas saves those that have caught up since they were last saved, and reports whether there were any.
func (pt *parter) markReplicas() (marked bool) {
	pt.replicas.each(func(r *replica) {
		if pt.storage.markCaughtUp(r) {
			pt.storage.save(r)
			marked = true
		}
	})
	return marked
}

// flush ends a turn.
func (pt *parter) flush() {
	if req := pt.parting.TakeRequest(); req != nil {
		pt.ask(req)
	}
}
