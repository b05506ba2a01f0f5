package store

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Each store keeps notes of control's records: the timelines, the losses, and the lists of stores and of witnesses.
// Only `rangefeed recover control` reads them.

func notesKey() []byte { return []byte{engine.MetaPrefix, 'n'} }

// A notesEdition differs between two views if their notes do, but for marks and settled timestamps.
type notesEdition struct {
	timeline, gone uint64
	stores         int
	witnesses      string
}

// witnesses are the capture nodes that may have delivered a stamp which the stores lack. Each is kept until all that it
// could have delivered is settled. That has no bound while it runs and the log of decisions is on.
type witnesses map[string]timestamp.TS

// update returns their addresses, in order.
func (w witnesses) update(view *uplink.View) []string {
	for address, until := range w {
		if until == timestamp.Max && len(view.Timelines) > 0 {
			w[address] = view.Timelines.Ceiling()
		}
	}
	if view.DecisionLog.GetMode() == pb.DecisionLog_MODE_ON {
		for _, c := range view.Captures {
			w[c.Address] = timestamp.Max
		}
	}
	maps.DeleteFunc(w, func(_ string, until timestamp.TS) bool { return until <= view.Timelines.Settled() })
	return slices.Sorted(maps.Keys(w))
}

// saveNotes runs on the loop.
func (s *store) saveNotes(view *uplink.View) {
	if s.witnesses == nil {
		s.witnesses = witnesses{}
	}
	captures := s.witnesses.update(view)
	edition := notesEdition{view.Timelines.Current(), view.Gone.Count(), len(view.Stores), strings.Join(captures, " ")}
	if edition == s.notes {
		return
	}
	s.notes = edition
	ids := slices.Sorted(maps.Keys(view.Stores))
	notes := &pb.ClusterNotes{Timelines: view.Timelines.Recent(), Lineage: view.Lineage.Lineage, Stores: ids, LastStore: slices.Max(append([]uint64{view.Gone.GetLast()}, ids...))}
	notes.Witnesses = captures
	saved, _ := proto.Marshal(notes) // Its strings have been decoded once, so they are valid.
	s.host.SaveNote(engine.Pair{Key: notesKey(), Value: saved})
}

// offerOf returns what a disk has to offer to a control that is being rebuilt.
func offerOf(disk engine.Engine, join *pb.JoinRequest) (*pb.StoreOffer, error) {
	record, err := replica.SavedRecord(disk)
	if err != nil {
		return nil, err
	}
	offer := &pb.StoreOffer{Join: join, Record: record, Notes: &pb.ClusterNotes{}}
	saved, err := engine.Get(disk, notesKey())
	return offer, errors.Join(err, proto.Unmarshal(saved, offer.Notes))
}
