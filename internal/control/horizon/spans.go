package horizon

import (
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A hold keeps the history of its own keys. One whose keys are not known keeps that of all.
// A hold's keys only grow once they are known, since a sink may be started with a wrong file and then with the right one.

// maxKeysBytes bounds the keys of all holds, and so the spared spans too. Holds that come later keep all keys.
const maxKeysBytes = 128 << 10

// Of returns the horizon of each key.
func Of(r *pb.HorizonRecord) horizons.Map { return horizons.Of(r.Horizon, r.Spared) }

// RaiseEach raises each key's horizon to at least that in to.
func RaiseEach(r *pb.HorizonRecord, to horizons.Map) { r.Horizon, r.Spared = Of(r).Max(to).Encode() }

// wholeFrom returns the timestamp from which all of those keys have their history. A consumer below it is refused.
func wholeFrom(r *pb.HorizonRecord, keys *pb.HeldKeys) uint64 {
	if r.Spared == nil {
		return r.Horizon
	}
	return uint64(Of(r).Highest(keys.Spans()...))
}

// goneBelow returns the timestamp below which none of those keys has any history. Only a consumer below it has been left behind.
func goneBelow(r *pb.HorizonRecord, keys *pb.HeldKeys) uint64 {
	if r.Spared == nil {
		return r.Horizon
	}
	return uint64(Of(r).Lowest(keys.Spans()...))
}

// HorizonOf returns the horizon that applies to a name, which need not exist.
func HorizonOf(r *pb.HorizonRecord, name string) uint64 { return wholeFrom(r, Find(r, name).GetKeys()) }

// keysAfter returns the keys of a hold, which may be nil, once it has been told of some that its consumer reads.
// Unless those are all that the consumer reads, they say nothing about a hold whose keys are not known.
func keysAfter(r *pb.HorizonRecord, h *pb.Hold, told *pb.HeldKeys, all bool) *pb.HeldKeys {
	keys := h.GetKeys()
	switch {
	case told == nil, keys == nil && !all:
		return nil
	case keys.Cover(told.Set()):
		return keys
	case keys != nil:
		told = keys.With(told.Set())
	}
	size := proto.Size(told) - proto.Size(keys)
	for _, other := range r.Holds {
		size += proto.Size(other.Keys)
	}
	if size > maxKeysBytes {
		return nil
	}
	return told
}

// AckFor is Ack by a sink, under its own name or one with which it never reads. The hold gets the keys of the sink's own.
//
// It is refused only if none of those keys has history there, and the sink's feeds find out the rest. A new partition acknowledges
// before a feed has named its keys, and a name that trails the sink's own needs no history of a table from before that was added.
func AckFor(r *pb.HorizonRecord, sink, name string, ts timestamp.TS) (at timestamp.TS, ok bool, err error) {
	return ack(r, name, ts, keysAfter(r, Find(r, name), Find(r, sink).GetKeys(), true), goneBelow)
}

// ShareKeys gives the keys of a sink's hold to its other names, unless those are readers'.
func ShareKeys(r *pb.HorizonRecord, sink string, names []string) {
	for _, name := range names {
		if h := Find(r, name); h != nil && h.Admit(pb.SinkOwner) == nil {
			h.Keys = keysAfter(r, h, Find(r, sink).GetKeys(), false)
		}
	}
}

// ForgetKeys has every hold keep all keys.
func ForgetKeys(r *pb.HorizonRecord) {
	for _, h := range r.Holds {
		h.Keys = nil
	}
}

// HoldAll keeps what history each key still has from ts on, which may lie below the horizon of some.
func HoldAll(r *pb.HorizonRecord, name string, ts timestamp.TS) error {
	return insert(r, &pb.Hold{Name: name, Ts: max(uint64(ts), goneBelow(r, nil))})
}
