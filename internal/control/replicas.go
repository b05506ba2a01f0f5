package control

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// CheckReplicas tells a store whether some keys have other copies, before it deletes its own.
func (s service) CheckReplicas(_ context.Context, req *pb.CheckReplicasRequest) (*pb.CheckReplicasResponse, error) {
	if err := s.serving(); err != nil {
		return nil, unavailable(err)
	}
	sp, resp := span.Span{Start: req.Start, End: req.End}, &pb.CheckReplicasResponse{}
	if sp.Empty() {
		return resp, nil
	}
	s.live.Frontier(func(f *frontier.Frontier) { resp.Resolved = uint64(f.Oldest(sp).Resolved) })
	stores := s.live.Stores(s.roster.Local())
	up := func(id uint64) bool { return id > 0 && id <= uint64(len(stores)) && stores[id-1].Up }
	sound := map[uint64]bool{}
	for _, store := range stores {
		if req.DamagedAt != 0 && store.Up && store.Address != req.Address {
			sound[store.Id] = s.live.Check(store.Id, timestamp.TS(req.DamagedAt))
		}
	}
	s.live.Directory(func(d *directory.Directory) {
		resp.HasQuorum, resp.FullyReplicated = d.Replication(sp, up)
		resp.HasSoundCopy = resp.HasQuorum
		for r := range d.Overlapping(sp) {
			resp.HasSoundCopy = resp.HasSoundCopy && r.Led && sound[r.Leader]
		}
	})
	return resp, nil
}
