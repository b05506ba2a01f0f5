package store

import (
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxPartingTime bounds a planned stop's wait for control. Without its answer, the next start is like one after a crash.
const maxPartingTime = 500 * time.Millisecond

// part implements replica.Config.Part.
func (s *store) part(req *pb.PartRequest) {
	s.wg.Go(func() {
		for s.link.Part(s.ctx, req) != nil {
			if !s.pause(reportInterval) {
				return
			}
		}
		for peer := range req.Absent {
			s.node.Log.Info("parted from a peer that is away, so a restart need not wait for it", "peer", peer)
		}
		if req.Stopping {
			s.end(nil)
		}
		s.do(s.host.Parted)
	})
}

// partFromAll is the last step of a planned stop. It lets the next start do without a peer that fails meanwhile.
func (s *store) partFromAll() {
	if asked, _ := get(s, s.host.PartFromAll); asked {
		s.pause(maxPartingTime) // Control's answer ends the store, and so this pause.
	}
}
