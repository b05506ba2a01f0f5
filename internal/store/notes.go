package store

import (
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Each store keeps notes of control's records: the timelines, the losses and the list of stores.
// Only `rangefeed recover control` reads them.

func notesKey() []byte { return []byte{engine.MetaPrefix, 'n'} }

// A notesEdition differs between two views if their notes do, but for marks and settled timestamps.
type notesEdition struct {
	timeline, gone uint64
	stores         int
}

// saveNotes runs on the loop.
func (s *store) saveNotes(view *uplink.View) {
	edition := notesEdition{view.Timelines.Current(), view.Gone.Count(), len(view.Stores)}
	if edition == s.notes {
		return
	}
	s.notes = edition
	ids := slices.Sorted(maps.Keys(view.Stores))
	notes := &pb.ClusterNotes{Timelines: view.Timelines.Recent(), Lineage: view.Lineage.Lineage, Stores: ids, LastStore: slices.Max(append([]uint64{view.Gone.GetLast()}, ids...))}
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
