package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// absentAfter is how long a store must be down, with its entry unchanged, before its peers may part from it.
// One that has just joined needs a moment to report.
const absentAfter = time.Second

func (s service) Part(ctx context.Context, req *pb.PartRequest) (*pb.PartResponse, error) {
	ctx, cancel, err := s.begin(ctx)
	defer cancel()
	if err := cmp.Or(err, s.checkCluster(req.ClusterId)); err != nil {
		return nil, err
	}
	return &pb.PartResponse{}, unavailable(s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		roster.Part(r, req)
		return nil
	}))
}

// voidPartingsIfCold must run in each write that hands out partings, and once before a cold start ends.
func (s *server) voidPartingsIfCold(r *pb.RosterRecord) {
	if s.oracle.Unchecked() != 0 {
		roster.VoidPartings(r)
	}
}

// An absenceWatch is the duty that begins and ends the stores' absences.
type absenceWatch struct {
	*server
	downSince map[uint64]time.Time // By the version of the store's entry.
}

func (w *absenceWatch) record(ctx context.Context) error {
	var returned, absent []*pb.StoreInfo
	var all, down []uint64
	downSince := map[uint64]time.Time{}
	stores := w.live.Stores(w.roster.Local())
	for _, store := range stores {
		if store.Gone() || store.Lost { // One that has only been displaced from its address is still waited for.
			continue
		}
		all = append(all, store.Id)
		switch {
		case store.Up && store.Away:
			returned = append(returned, store.StoreInfo)
		case !store.Up && !store.CutOff:
			down = append(down, store.Id)
			downSince[store.Version] = cmp.Or(w.downSince[store.Version], time.Now())
			if !store.Away && time.Since(downSince[store.Version]) >= absentAfter {
				absent = append(absent, store.StoreInfo)
			}
		}
	}
	if w.downSince = downSince; len(absent) > 0 {
		replaced := w.replaced(down)
		isReplaced := func(id uint64) bool { return replaced[id] }
		down, all = slices.DeleteFunc(down, isReplaced), slices.DeleteFunc(all, isReplaced)
		if !roster.MayBeginAbsences(len(down), len(all)) && !placement.LayoutOf(stores).OneFailure(down, all) {
			absent = nil
		}
	}
	if len(returned)+len(absent) == 0 {
		return nil
	}
	return w.roster.Update(ctx, func(r *pb.RosterRecord) error {
		for _, store := range returned {
			roster.EndAbsence(r, store.Id)
		}
		for _, store := range absent {
			if roster.Find(r, store.Id).Version == store.Version {
				roster.BeginAbsence(r, store.Id)
			}
		}
		return nil
	})
}

// replaced returns those of some stores that hold no replica, or none while control does not know every range.
// Those have no peers, so they say nothing of how large an outage is.
func (w *absenceWatch) replaced(stores []uint64) map[uint64]bool {
	empty := map[uint64]bool{}
	w.live.Directory(func(d *directory.Directory) {
		for _, id := range stores {
			empty[id] = d.Holes() == 0 && d.Store(id).Replicas() == 0
		}
	})
	return empty
}
