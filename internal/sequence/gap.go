package sequence

import (
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Gap is the timestamps above After and up to End, which no complete batch of the log of decisions covers or ever will.
// Capture is blind across it. So it serves every store as a guard of all keys, from After until MaxGuardLife past End.
type Gap struct{ After, End timestamp.TS }

// GapOf returns the gap that came with a timestamp. An oracle that names none is of a release that keeps no log.
func GapOf(reply *pb.TimestampsResponse) Gap {
	if reply.GetGapEnd() == 0 {
		return Gap{End: timestamp.TS(reply.GetLast())}
	}
	return Gap{timestamp.TS(reply.GapAfter), timestamp.TS(reply.GapEnd)}
}

// Name adds the gap to a reply, which it returns. A zero gap is named too, so that it does not pass for the lack of a log.
func (g Gap) Name(reply *pb.TimestampsResponse) *pb.TimestampsResponse {
	reply.GapAfter, reply.GapEnd = uint64(g.After), uint64(max(g.End, 1))
	return reply
}

// Later returns the gap that ends later.
func (g Gap) Later(other Gap) Gap {
	if other.End > g.End {
		return other
	}
	return g
}
