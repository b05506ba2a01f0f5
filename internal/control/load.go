package control

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/directory"
)

// addLoads gives the stores of a census their own counts of requests, and names the hot ranges that cannot be split.
func (s *server) addLoads(stores []adminapi.Store) {
	up, total := 0, 0
	for i := range stores {
		if line := &stores[i]; line.Up {
			if load := s.live.Stats(line.ID).GetLoad(); load != nil { // Otherwise it has the sum of its busy ranges.
				line.RequestsPerSecond = int(load.PerSecond)
			}
			up, total = up+1, total+line.RequestsPerSecond
		}
	}
	hot := s.cfg.Placement.HotRate(total/max(up, 1), up)
	for i := range stores {
		line, load := &stores[i], s.live.Stats(stores[i].ID).GetLoad()
		if !line.Up || load.GetIndivisibleRange() == 0 {
			continue
		}
		r := s.live.Find(func(d *directory.Directory) *directory.Range { return d.ByID(load.IndivisibleRange) })
		if r != nil && s.cfg.Placement.TooBusy(r.Rate, line.RequestsPerSecond, hot, up) {
			line.HotRange = &adminapi.HotRange{Range: r.Id, RequestsPerSecond: r.Rate, OneKey: load.OneKey}
		}
	}
}

// addPeersWord gives each store of a census what its peers say of it. Of the times that they wait for it, that
// is the lower quartile, so one slow store or one slow zone makes it long for no other store.
func (s *server) addPeersWord(stores []adminapi.Store) {
	echoes, outrun := map[uint64][]uint32{}, map[uint64]int{}
	for _, line := range stores {
		for _, peer := range s.live.Stats(line.ID).GetPeers() {
			if line.Up {
				outrun[peer.StoreId] += int(peer.OutrunReplicas)
			}
			if line.Up && !peer.Suspected {
				echoes[peer.StoreId] = append(echoes[peer.StoreId], peer.EchoMillis)
			}
		}
	}
	for i := range stores {
		stores[i].ToCopy = outrun[stores[i].ID]
		if all := echoes[stores[i].ID]; len(all) > 0 && stores[i].Up {
			slices.Sort(all)
			stores[i].EchoSeconds = float64(all[(len(all)-1)/4]) / 1e3
		}
	}
}
