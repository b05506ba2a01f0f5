package control_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func encoded(m proto.Message) []byte {
	data, _ := proto.Marshal(m) // These have no invalid text.
	return data
}

// A record has a checksum, so only control can have written it. Each of its entries then has its message, whatever that says.
func FuzzNoRecordsCrashControlOrMoveTheHorizonWrongly(f *testing.F) {
	const now = timestamp.TS(1) << 58
	f.Add(
		encoded(&pb.OracleRecord{Founded: 1, Mark: uint64(now), Leaps: []*pb.Leap{{To: 9, Millis: 1}}, Timelines: timeline.Chain{}.Begin(1, 2).Begin(2, 5)}),
		encoded(&pb.HorizonRecord{Horizon: 3, Holds: []*pb.Hold{{Name: "billing", Ts: 7}}, Deletions: map[uint32]uint64{1: 1}}),
		encoded(&pb.SinksRecord{Sinks: []*pb.SinkEntry{{Report: &pb.SinkReport{Name: "billing", Kind: "postgres"}, Heard: 5}}}),
		encoded(&pb.RosterRecord{Stores: []*pb.RosterRecord_Entry{{Info: &pb.StoreInfo{Id: 1, Address: "a:1"}, Token: 1}}, Version: 1}),
		uint64(now-1))
	f.Fuzz(func(t *testing.T, oracleBytes, horizonBytes, sinksBytes, rosterBytes []byte, resolved uint64) {
		o, h, s, r := &pb.OracleRecord{}, &pb.HorizonRecord{}, &pb.SinksRecord{}, &pb.RosterRecord{}
		if proto.Unmarshal(oracleBytes, o) != nil || proto.Unmarshal(horizonBytes, h) != nil || proto.Unmarshal(sinksBytes, s) != nil || proto.Unmarshal(rosterBytes, r) != nil ||
			slices.ContainsFunc(s.Sinks, func(e *pb.SinkEntry) bool { return e.Report == nil }) ||
			slices.ContainsFunc(r.Stores, func(e *pb.RosterRecord_Entry) bool { return e.Info == nil }) {
			return
		}
		policy := horizon.Policy{Retention: time.Hour, MaxHold: week, Leaps: o.Leaps, Founded: timestamp.TS(o.Founded)}
		before := h.Horizon
		if policy.Advance(h, horizon.Moment{Founded: policy.Founded, Resolved: timestamp.TS(resolved), Now: now}); h.Horizon < before || h.Horizon > max(before, resolved) {
			t.Fatalf("the horizon has gone from %d to %d, with the ranges resolved to %d", before, h.Horizon, resolved)
		}
		if at, ok, err := horizon.Ack(h, "new", timestamp.TS(resolved)); err == nil && ok && uint64(at) < h.Horizon {
			t.Fatalf("a hold was placed at %s, below the horizon %d", at, h.Horizon)
		}
		sinks.Describe(s, policy.List(h, ""), now)
		_ = sinks.Record(s, &pb.SinkReport{Name: "billing", Kind: "postgres"}, now)
		horizon.Delete(h, "billing", sinks.OnlyOf(s, "billing")...)
		horizon.CountDeletion(h, "billing")
		sinks.Delete(s, "billing", horizon.Deletions(h, "billing"))

		chain := timeline.Chain(o.Timelines).Trim(timestamp.TS(h.Horizon))
		chain = chain.Begin(chain.NextID(now, 1), timestamp.TS(o.Mark)).Raise(timestamp.TS(resolved), now)
		chain.At(1, timestamp.TS(resolved))

		for _, req := range []*pb.JoinRequest{{Address: "a:1", Token: 1}, {Address: "a:1", Token: 2}, {Address: "b:1", Token: 3}} {
			_, _ = roster.Join(r, req, roster.Known{})
		}
		roster.Gone(r)
		roster.Since(r, 0)
	})
}
