package replica

import (
	"bytes"
	"slices"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	givenUpKey = string(engine.MetaPrefix) + "g"
	// maxSavedGivenUp of the latest outlast a restart. A store that lacks room has its ranges split one at a time.
	maxSavedGivenUp = 32
)

// A givenUp is the room that the other parts may take back, however full the disk is with them.
type givenUp struct {
	span  span.Span
	bytes uint64
}

// givenUpAt returns nil if there is none.
func (room *diskRoom) givenUpAt(key []byte) *givenUp {
	for i, g := range slices.Backward(room.givenUp) {
		if g.span.Contains(key) {
			return &room.givenUp[i]
		}
	}
	return nil
}

// noteSnapshot comes before an image replaces r. It reports whether that changes what has been given up.
func (room *diskRoom) noteSnapshot(r *replica, image *pb.RangeImage) (changed bool) {
	switch g := room.givenUpAt(image.Range.Start); {
	case r.desc == nil && g != nil:
		g.bytes -= min(g.bytes, image.Bytes)
	case r.desc != nil && span.CompareEnds(r.desc.End, image.Range.End) > 0:
		rest := givenUp{span.Span{Start: image.Range.End, End: r.desc.End}, r.table.Bytes - min(r.table.Bytes, image.Bytes)}
		room.givenUp = append(room.givenUp[max(len(room.givenUp)-maxClearedSpans, 0):], rest)
	default:
		return false
	}
	return true
}

func (room *diskRoom) givenUpRecord() engine.Pair {
	var b []byte
	for _, g := range room.givenUp[max(len(room.givenUp)-maxSavedGivenUp, 0):] {
		b = wire.AppendUints(wire.AppendBytes(wire.AppendBytes(b, g.span.Start), g.span.End), g.bytes)
	}
	return engine.Pair{Key: []byte(givenUpKey), Value: b}
}

func (st *storage) loadGivenUp() error {
	saved, err := engine.Get(st.disk, []byte(givenUpKey))
	if err != nil {
		return err
	}
	in := wire.NewReader(saved)
	for in.More() {
		st.room.givenUp = append(st.room.givenUp, givenUp{span.Span{Start: bytes.Clone(in.Bytes()), End: bytes.Clone(in.Bytes())}, in.Uint()})
	}
	return in.Err()
}
