package horizon

import (
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Nothing tells a copy of a sink's destination from a restore in a new place. So either takes the
// name, and what was held for the earlier place stays held, as a consumer of its own.

func keptName(sink string, at uint32) string { return fmt.Sprintf("%s.at-%08x", sink, at) }

// Pass gives a sink's hold to the destination at some place. It comes before that one moves any of the sink's consumers.
func (p Policy) Pass(r *pb.HorizonRecord, sink string, consumers []string, to uint32, now timestamp.TS) {
	own := Find(r, sink)
	if own == nil || to == 0 || own.Place == to {
		return
	}
	from, name := own.Place, keptName(sink, own.Place)
	if own.Place = to; from == 0 || pb.CheckConsumerName(name) != nil || Find(r, name).Admit(pb.SinkOwner) != nil {
		return
	}
	var lowest *pb.Hold
	for _, consumer := range append([]string{sink, name}, consumers...) {
		h := Find(r, consumer)
		if h != nil && h.Ts >= wholeFrom(r, own.Keys) && p.Expires(timestamp.TS(h.Ts)) >= now && (lowest == nil || h.Ts < lowest.Ts) {
			lowest = h
		}
	}
	if lowest != nil { // A cluster that has no room for it must not stop a restore.
		_, _, _ = place(r, &pb.Hold{Name: name, Ts: lowest.Ts, Owner: pb.SinkOwner, Keys: keysAfter(r, Find(r, name), own.Keys, true)})
	}
}

// Keep holds history from ts for a place whose sink may not have the name yet. It leaves the sink's own holds alone.
func (p Policy) Keep(r *pb.HorizonRecord, sink string, at uint32, ts, now timestamp.TS) {
	name := keptName(sink, at)
	old := Find(r, name)
	suffices := old != nil && old.Ts <= uint64(ts) && old.Ts >= wholeFrom(r, old.Keys) && p.Expires(timestamp.TS(old.Ts)) >= now
	if at != 0 && !suffices && p.Expires(ts) >= now && pb.CheckConsumerName(name) == nil && old.Admit(pb.SinkOwner) == nil {
		_, _, _ = place(r, &pb.Hold{Name: name, Ts: uint64(ts), Owner: pb.SinkOwner, Keys: keysAfter(r, old, Find(r, sink).GetKeys(), true)}) // The sink learns later if its history is gone.
	}
}

// Settle follows a sink's acknowledgement of ts. Once its own hold is there, the one that was kept for its place is needless.
func Settle(r *pb.HorizonRecord, sink string, at uint32, ts timestamp.TS) {
	own := Find(r, sink)
	if own == nil || at == 0 {
		return
	}
	own.Place = at
	if i, found := search(r, keptName(sink, at)); found && own.Ts == uint64(ts) && r.Holds[i].Owner == pb.SinkOwner {
		r.Holds = slices.Delete(r.Holds, i, i+1)
	}
}
