package live

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func set(id uint64, start, end string, version, term uint64) *pb.Report {
	r := &pb.Range{Id: id, Start: []byte(start), End: []byte(end), Version: version, Voters: []uint64{1, 2, 3}}
	return &pb.Report{Ranges: []*pb.RangeState{{Range: r, Term: term}}}
}

func drop(id uint64) *pb.Report { return &pb.Report{Dropped: []uint64{id}} }
func mark(ts uint64) *pb.Report { return &pb.Report{Watermark: &pb.Watermark{Ts: ts}} }

// open returns a function that sends a store's reports, and checks the resolved timestamp.
func open(t *testing.T, s *State, store uint64) func(want timestamp.TS, reports ...*pb.Report) {
	stream, err := s.Open(store, 1)
	if err != nil {
		t.Fatal(err)
	}
	return func(want timestamp.TS, reports ...*pb.Report) {
		t.Helper()
		for _, report := range reports {
			if err := stream.Apply(report); err != nil {
				t.Fatal(err)
			}
		}
		if got := s.Oldest(); got.Resolved != want {
			t.Fatalf("the oldest keys are %+v, want %d", got, want)
		}
	}
}

// ticdc#2767: a minimum over stores would pass over a range between two of them.
func TestARangeInMidMoveHoldsTheResolvedTimestamp(t *testing.T) {
	s := New()
	one, two := open(t, s, 1), open(t, s, 2)
	one(10, set(1, "", "m", 2, 1), set(2, "m", "", 2, 1), mark(10))
	one(10, drop(2), mark(20))
	two(10, mark(20))
	two(10, set(2, "m", "", 2, 2))
	two(20, mark(30))
}

func TestSplitsAndMergesMayBeReportedInEitherOrder(t *testing.T) {
	one := open(t, New(), 1)
	one(10, set(1, "", "", 1, 1), mark(10))
	one(20, set(2, "m", "", 2, 1), set(1, "", "m", 2, 1), mark(20))
	one(30, set(1, "", "", 3, 1), drop(2), mark(30))
	one(30, set(1, "", "m", 4, 1), mark(40)) // The right half went to another leader.
}

func TestANewStreamOwesNothingToTheOldOne(t *testing.T) {
	s := New()
	old, _ := s.Open(1, 1)
	if err := errors.Join(old.Apply(set(1, "", "", 1, 1)), old.Apply(mark(10))); err != nil {
		t.Fatal(err)
	}
	open(t, s, 1)(10, mark(20))
	if err := old.Apply(&pb.Report{Stats: &pb.StoreStats{Counter: 9}}); !errors.Is(err, ErrReplaced) || len(s.Counters()) > 0 {
		t.Errorf("the old stream was heard: %v", err)
	}
	if old.Close(); !s.Up(1) || s.Locate(nil).Led {
		t.Errorf("the store is up: %v, and leads: %v", s.Up(1), s.Locate(nil).Led)
	}
}

func FuzzReport(f *testing.F) {
	for _, report := range []*pb.Report{set(1, "a", "c", 9, 2), set(3, "", "", 9, 1), drop(1), {Watermark: &pb.Watermark{Ts: 5, Laggards: []*pb.Laggard{{Start: []byte("z"), End: []byte("a")}}}}} {
		data, _ := proto.Marshal(report)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, report := New(), &pb.Report{}
		stream, _ := s.Open(1, 1)
		if proto.Unmarshal(data, report) != nil {
			return
		}
		for _, r := range []*pb.Report{set(1, "", "m", 2, 1), mark(1), report, mark(2), set(2, "", "", 1<<63, 1), mark(3)} {
			_ = stream.Apply(r)
		}
		s.Tick(&pb.RosterRecord{})
		s.Directory(func(d *directory.Directory) {
			if d.Len() == 0 || d.Leaderless() < 0 {
				t.Errorf("%d of %d ranges are leaderless", d.Leaderless(), d.Len())
			}
		})
	})
}
