package roster

import (
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file is control's half of package store/parting.

// maxPartings keeps them within about 90 KiB of the record, and has room for the peers of a zone of 256 stores, at 24 each.
// A store whose parting finds no room restarts as if it had not parted.
const maxPartings = 6144

// MayBeginAbsences reports whether few enough stores are down. If many seem to be, the
// fault is more likely control's own, and all their partings would only load it further. One zone may be more.
func MayBeginAbsences(down, all int) bool { return 3*down <= all }

// BeginAbsence lets a store's peers part from it.
func BeginAbsence(r *pb.RosterRecord, id uint64) {
	if s := Find(r, id); !s.Away && !s.Gone() {
		r.Version++
		s.Away, s.Absences, s.Version = true, s.Absences+1, r.Version
	}
}

// EndAbsence drops all partings from a store, so that its peers may listen to it again.
func EndAbsence(r *pb.RosterRecord, id uint64) {
	if s := Find(r, id); s.Away {
		r.Version++
		s.Away, s.Version = false, r.Version
		dropPartings(r, func(p *pb.Parting) bool { return p.Peer == id })
	}
}

// VoidPartings is for when control's records may be old. They could then hold a parting from a peer that has since been heard again.
func VoidPartings(r *pb.RosterRecord) {
	r.Partings = nil
	for _, e := range r.Stores {
		if e.Info.Away {
			EndAbsence(r, e.Info.Id)
		}
	}
}

func dropPartings(r *pb.RosterRecord, drop func(*pb.Parting) bool) {
	r.Partings = slices.DeleteFunc(r.Partings, drop)
}

func inAbsence(r *pb.RosterRecord, id, absence uint64) bool {
	s := Find(r, id)
	return s.GetAway() && s.Absences == absence
}

// Part carries out a store's request. It ignores a parting that comes after the end of its absence, or after the store's next start.
func Part(r *pb.RosterRecord, req *pb.PartRequest) {
	for _, peer := range slices.Sorted(maps.Keys(req.Heard)) {
		if inAbsence(r, peer, req.Heard[peer]) {
			EndAbsence(r, peer)
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(req.Absent)) {
		if inAbsence(r, peer, req.Absent[peer]) {
			addParting(r, req, peer)
		}
	}
	if req.Stopping {
		addParting(r, req, pb.EveryPeer)
	}
}

func addParting(r *pb.RosterRecord, req *pb.PartRequest, peer uint64) {
	known := slices.ContainsFunc(r.Partings, func(p *pb.Parting) bool {
		return p.Store == req.Store && p.Peer == peer && p.Incarnation == req.Incarnation
	})
	if known || len(r.Partings) >= maxPartings || Find(r, req.Store).Gone() {
		return
	}
	if Record(r, []*pb.Count{{Store: req.Store, Incarnation: req.Incarnation, Synced: req.Synced}}) == nil {
		r.Partings = append(r.Partings, &pb.Parting{Store: req.Store, Incarnation: req.Incarnation, Peer: peer, Absence: req.Absent[peer]})
	}
}

// dropSpentParting is for a store that has just started. The process before it has listened
// to its peers, so a parting from all of them that is older than that process no longer holds.
func dropSpentParting(r *pb.RosterRecord, s *pb.StoreInfo) {
	dropPartings(r, func(p *pb.Parting) bool {
		return p.Store == s.Id && p.Peer == pb.EveryPeer && p.Incarnation+1 < s.Incarnation
	})
}

// PartingsOf returns those that a store has made.
func PartingsOf(r *pb.RosterRecord, id uint64) (partings []*pb.Parting) {
	for _, p := range r.Partings {
		if p.Store == id {
			partings = append(partings, p)
		}
	}
	return partings
}
