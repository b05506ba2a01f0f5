package rebuild

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ErrNoOffers says that there is nothing to rebuild from yet.
var ErrNoOffers = errors.New("no store has offered its directory yet: restart every store, with a --control that lists the new control nodes")

// A Plan is what control's records are to be.
type Plan struct {
	// Parent is the cluster that the stores belong to, and these are its timelines and lineage.
	Parent    uint64
	Timelines timeline.Chain
	Lineage   timeline.Lineage
	// Heard is the highest timestamp that any store knows of, and Horizon and Revision are the highest of their kinds.
	Heard, Horizon timestamp.TS
	Revision       uint64
	// History is how far any store may have collected each key.
	History horizons.Map
	// LostFrom is a timestamp up to which every directory has all of its commits. Nothing shows whether they are the latest.
	LostFrom timestamp.TS
	// Missing are the stores that have made no offer, in order.
	Missing []uint64
	Roster  *pb.RosterRecord
	// Witnesses are the capture nodes that may have delivered a stamp which no store has, in order.
	Witnesses []string
	// Unproven says that the timelines are settled on the word of a file which does not show that it belongs to its store's data.
	Unproven bool
}

// From takes the offers of the stores, in the order of their ids. Its errors say what an operator can do.
func From(offers []*pb.StoreOffer) (*Plan, error) {
	if len(offers) == 0 {
		return nil, ErrNoOffers
	}
	latest := slices.MaxFunc(offers, func(a, b *pb.StoreOffer) int {
		return cmp.Compare(a.Join.DiskMemory.GetMark(), b.Join.DiskMemory.GetMark())
	})
	p := &Plan{
		Parent: latest.Join.ClusterId, Timelines: extend(latest.Notes.GetTimelines(), offers, memories),
		Lineage: timeline.Lineage{Lineage: latest.Notes.GetLineage()}, LostFrom: timestamp.Max,
	}
	if p.Lineage.GetFilling() || len(p.Timelines) == 0 {
		return nil, errors.New("these stores have never served, or a restore had yet to fill them: start a new cluster with empty directories")
	}
	byID := map[uint64]*pb.StoreOffer{}
	for _, o := range offers {
		if err := p.checkOrigin(o, latest, byID[o.Join.StoreId]); err != nil {
			return nil, err
		}
		byID[o.Join.StoreId], p.Witnesses = o, append(p.Witnesses, o.Notes.GetWitnesses()...)
		p.LostFrom, p.Horizon = min(p.LostFrom, timestamp.TS(o.Join.DiskMemory.GetSettled())), max(p.Horizon, timestamp.TS(o.Record.GetHorizon()))
		p.History = p.History.Max(horizons.OfStore(o.Record.GetHorizon(), cmp.Or(o.Record, &pb.StoreRecord{}).HistoryHorizon, o.Record.GetSpared()))
		for _, m := range memories(o) {
			p.Heard = max(p.Heard, timestamp.TS(m.GetTimestamp()), timestamp.TS(m.GetMark()))
			p.Horizon, p.Revision = max(p.Horizon, timestamp.TS(m.GetHorizon())), max(p.Revision, m.GetRevision())
		}
	}
	p.Unproven = extend(latest.Notes.GetTimelines(), offers, provenMemories).Settled() < p.Timelines.Settled()
	p.Witnesses = slices.Compact(slices.Sorted(slices.Values(p.Witnesses)))
	p.makeRoster(offers, byID, latest.Notes)
	return p, checkMoments(offers, byID)
}

func memories(o *pb.StoreOffer) []*pb.Memory { return []*pb.Memory{o.Join.DiskMemory, o.Join.Memory} }

// provenMemories leaves out the file of an earlier release, which has no count of writes to compare with the data's.
func provenMemories(o *pb.StoreOffer) []*pb.Memory {
	if o.Join.Memory.GetStoreId() == 0 {
		return []*pb.Memory{o.Join.DiskMemory}
	}
	return memories(o)
}

// extend adds to a chain what the stores have heard since it was saved. Nothing is settled in a timeline that no store has saved.
func extend(saved timeline.Chain, offers []*pb.StoreOffer, memoriesOf func(*pb.StoreOffer) []*pb.Memory) timeline.Chain {
	var heard []*pb.Memory
	for _, o := range offers {
		heard = append(heard, memoriesOf(o)...)
	}
	slices.SortFunc(heard, func(a, b *pb.Memory) int { return cmp.Compare(a.GetMark(), b.GetMark()) })
	chain := saved
	for _, m := range heard {
		mark := timestamp.TS(m.GetMark())
		switch id := m.GetTimeline(); {
		case id == 0:
		case len(chain) == 0: // The stores' release saved no timelines.
			saved = timeline.Chain{{Id: id}}
			chain = saved.Raise(timestamp.TS(m.Settled), mark)
		case id == chain.Current() && id == saved.Current():
			chain = chain.Raise(timestamp.TS(m.Settled), mark)
		case id == chain.Current():
			chain = chain.Raise(0, mark)
		case id > chain.Current() && mark >= chain.Mark():
			chain = chain.Begin(id, chain.Mark()).Raise(0, mark)
		}
	}
	return chain
}

// checkOrigin refuses an offer that cannot be of the same history as the latest. twin is any other offer under the same id.
func (p *Plan) checkOrigin(o, latest, twin *pb.StoreOffer) error {
	foreign := func(cluster uint64) bool {
		return cluster != 0 && cluster != p.Parent && !p.Lineage.CopiedFrom(cluster)
	}
	parted := func(m *pb.Memory) bool { return !p.Timelines.Continues(m.GetTimeline(), timestamp.TS(m.GetMark())) }
	switch {
	case foreign(o.Join.ClusterId) || parted(o.Join.DiskMemory):
		return fmt.Errorf("%s and %s are of different clusters or histories: stop whichever is wrong", describe(o), describe(latest))
	case foreign(o.Join.Memory.GetClusterId()) || parted(o.Join.Memory):
		return fmt.Errorf("%s has a file named cluster that is not of its data's history: stop it, delete that file, and start it", describe(o))
	case cmp.Or(cmp.Compare(o.Join.Memory.GetStoreId(), o.Join.StoreId), cmp.Compare(o.Join.Memory.GetSynced(), o.Join.Counter)) > 0:
		return fmt.Errorf("%s has a file named cluster that is later than its data: stop it, give it its latest data or else delete that file, and start it", describe(o))
	case twin != nil:
		return fmt.Errorf("%s and %s are copies of one store: stop one of them", describe(o), describe(twin))
	case p.Lineage.WroteOff(o.Join.StoreId):
		return fmt.Errorf("%s was given up by an earlier recovery: stop it until control has been rebuilt", describe(o))
	}
	return nil
}

// checkMoments refuses directories from different moments. The later would have the earlier set their data aside.
func checkMoments(offers []*pb.StoreOffer, byID map[uint64]*pb.StoreOffer) error {
	for _, o := range offers {
		for _, seen := range o.Record.GetPeers() {
			if peer := byID[seen.Store]; peer != nil && peer.Join.Counter < seen.Synced {
				return fmt.Errorf("%s is from a later moment than %s: give both their directories from one moment, or stop the one that you can do without",
					describe(o), describe(peer))
			}
		}
	}
	return nil
}

func describe(o *pb.StoreOffer) string {
	written := timestamp.TS(o.Join.DiskMemory.GetTimestamp()).Time()
	return fmt.Sprintf("store %d at %s (written at %s)", o.Join.StoreId, o.Join.Address, written.Format(time.RFC3339))
}

// makeRoster gives an entry to each store that has made an offer, or that the latest notes do not show to be gone.
func (p *Plan) makeRoster(offers []*pb.StoreOffer, byID map[uint64]*pb.StoreOffer, notes *pb.ClusterNotes) {
	// The first range names no store, so none creates it again.
	r := &pb.RosterRecord{FirstRange: &pb.Range{Id: 1}, Version: 1}
	last, starts := notes.GetLastStore(), map[uint64]uint64{}
	know := func(id, incarnation uint64) {
		// A store's next start must not pass for its first, which has nothing to forget.
		last, starts[id] = max(last, id), max(starts[id], incarnation, 1)
	}
	for _, id := range notes.GetStores() {
		know(id, 0)
	}
	for _, o := range offers {
		know(o.Join.StoreId, o.Join.LastIncarnation)
		r.ClusterVersion = max(r.ClusterVersion, o.ClusterVersion)
	}
	for _, o := range offers {
		for _, seen := range o.Record.GetPeers() {
			if starts[seen.Store] != 0 || seen.Store > notes.GetLastStore() {
				know(seen.Store, seen.Incarnation)
			}
		}
	}
	for id := range last + 1 {
		if starts[id] == 0 {
			continue
		}
		e := &pb.RosterRecord_Entry{Info: &pb.StoreInfo{Id: id, Incarnation: starts[id], Version: r.Version}}
		if o := byID[id]; o != nil {
			e.Info.Address, e.Info.Rack, e.Info.Zone, e.Info.Build, e.Counter = o.Join.Address, o.Join.Rack, o.Join.Zone, o.Join.Build, o.Join.Counter
		} else {
			e.Info.State, e.Info.Lost, p.Missing = pb.StoreInfo_STATE_DISPLACED, true, append(p.Missing, id)
		}
		r.Stores = append(r.Stores, e)
	}
	r.Gone, p.Roster = last-uint64(len(r.Stores)), r
}
