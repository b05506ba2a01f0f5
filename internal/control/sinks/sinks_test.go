package sinks

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var noon = timestamp.At(time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC))

func TestStateAndLastErrorThroughASinksLives(t *testing.T) {
	r := &pb.SinksRecord{}
	for i, step := range []struct {
		why, process string
		sequence     uint64
		state, err   string
		later        time.Duration
		want         string
	}{
		{"it starts", "a", 1, "running", "", 0, "running "},
		{"it is killed", "a", 2, "running", "", time.Minute, "silent "},
		{"a fatal error outlasts its process", "a", 4, "failed", "key\n\x1b[2J", time.Hour, "failed key  [2J"},
		{"a delayed report does not hide it", "a", 3, "running", "", 0, "failed key  [2J"},
		{"a restart keeps the error", "b", 1, "starting", "", 0, "starting key  [2J"},
		{"a third process takes over", "c", 1, "retrying", "down", 0, "retrying down"},
		{"the one that it replaced exits", "b", 2, "stopped", "", 0, "retrying down"},
		{"it is stopped", "c", 2, "stopped", "", time.Hour, "stopped down"},
	} {
		now := noon.Add(time.Duration(i) * time.Second)
		if err := Record(r, &pb.SinkReport{Name: "n", Process: step.process, Sequence: step.sequence, State: step.state, Error: step.err}, now); err != nil {
			t.Fatal(err)
		}
		lines, _ := Describe(r, nil, now.Add(step.later))
		if got := lines[0].State + " " + lines[0].Error; got != step.want {
			t.Errorf("%s: got %q, want %q", step.why, got, step.want)
		}
	}
}

func TestNameIsOneDestinationsAndItsLettersOutlastARestart(t *testing.T) {
	r := &pb.SinksRecord{}
	for i, step := range []struct {
		why, process, destination, state string
		letters                          *uint64
		want                             string
	}{
		{"it runs", "a", "here", "running", new(uint64(2)), "running 2 <nil>"},
		{"it fails", "a", "here", "failed", new(uint64(2)), "failed 2 <nil>"},
		{"another destination's sink cannot hide that", "b", "there", "running", nil, "failed 2 " + ErrNameTaken.Error()},
		{"it starts again, and has read nothing yet", "c", "", "starting", nil, "starting 2 <nil>"},
		{"the name is still taken", "", "new", "starting", nil, "starting 2 " + ErrNameTaken.Error()},
		{"it replays its letters, and is stopped", "c", "here", "stopped", new(uint64(0)), "stopped 0 <nil>"},
		{"the name is taken while it is stopped", "", "new", "starting", nil, "stopped 0 " + ErrNameTaken.Error()},
		{"asking for one's own name changes nothing", "", "here", "starting", nil, "stopped 0 <nil>"},
		{"it runs to its end", "d", "here", "finished", nil, "finished 0 <nil>"},
		{"another destination cannot take it between two runs", "e", "there", "running", nil, "finished 0 " + ErrNameTaken.Error()},
	} {
		err := Record(r, &pb.SinkReport{Name: "n", Process: step.process, Sequence: uint64(i), State: step.state, Destination: step.destination, DeadLetters: step.letters}, noon)
		lines, _ := Describe(r, nil, noon)
		if got := fmt.Sprint(lines[0].State, " ", lines[0].DeadLetters, " ", err); got != step.want {
			t.Errorf("%s: got %q, want %q", step.why, got, step.want)
		}
	}
}

func TestSinkAndAnothersPartitionsDoNotShareANameUntilItIsReleased(t *testing.T) {
	r := &pb.SinksRecord{}
	report := func(name string, want error) {
		t.Helper()
		if err := Record(r, &pb.SinkReport{Name: name, Process: "p", State: "running", Destination: "of " + name}, noon); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
	report("billing", nil)
	report("billing.0", ErrNameTaken)
	report("billing2", nil)
	Delete(r, "billing", 0)
	report("billing.0", nil)
	report("billing.1", nil)
	report("billing", ErrNameTaken)
}

// A deletion reaches this record after the horizon's, by any time.
func TestADeletionLeavesAReportThatCameAfterIt(t *testing.T) {
	r := &pb.SinksRecord{}
	if err := Record(r, &pb.SinkReport{Name: "n", Process: "a", State: "running", Deletions: new(uint64(1))}, noon); err != nil {
		t.Fatal(err)
	}
	if Delete(r, "n", 0); !Has(r, "n") {
		t.Error("the first deletion removed a later report")
	}
	if Delete(r, "n", 1); Has(r, "n") {
		t.Error("the second deletion left an earlier report")
	}
}

func TestOnlyLagBeyondASinksIntervalIsOverdue(t *testing.T) {
	r := &pb.SinksRecord{}
	hourly := func(name string) *pb.SinkConsumer { return &pb.SinkConsumer{Name: name, IntervalMs: 3_600_000} }
	for _, report := range []*pb.SinkReport{
		{Name: "billing", State: "running", Consumers: []*pb.SinkConsumer{{Name: "billing"}, hourly("billing.periods")}},
		{Name: "batch", State: "finished", Consumers: []*pb.SinkConsumer{{Name: "batch"}}},
		{Name: "late", State: "running", Consumers: []*pb.SinkConsumer{hourly("late")}},
		{Name: "loading", State: "loading", Consumers: []*pb.SinkConsumer{{Name: "loading"}}},
	} {
		if err := Record(r, report, noon); err != nil {
			t.Fatal(err)
		}
	}
	hold := func(name string, lag time.Duration) *pb.Hold { return &pb.Hold{Name: name, Ts: uint64(noon.Add(-lag))} }
	holds := []*pb.Hold{
		hold("billing", time.Second), hold("billing.periods", 59*time.Minute), hold("late", 61*time.Minute), hold("loading", time.Hour), hold("plain", time.Hour),
		hold("batch", time.Hour),
	}
	overdue := func(now timestamp.TS) (all []float64) {
		_, consumers := Describe(r, holds, now)
		for _, c := range consumers {
			all = append(all, c.OverdueSeconds)
		}
		return all
	}
	if got := fmt.Sprint(overdue(noon)); got != "[1 0 60 0 3600 0]" {
		t.Errorf("overdue: %s", got)
	}
	if got := overdue(noon.Add(time.Minute))[3]; got != 3660 {
		t.Errorf("a sink that died in its snapshot is overdue by %v", got)
	}
}

func TestTheFullestRecordFitsOneWriteOfEtcd(t *testing.T) {
	r, accepted := &pb.SinksRecord{}, map[int]int{}
	label := strings.Repeat("x", 64)
	for i := range 5 * maxSinks {
		family := i / maxSinks
		name := fmt.Sprintf("%d.%0198d", family, i)
		report := &pb.SinkReport{
			Name: name, Kind: label, Host: label, Process: label, Destination: label, State: "retrying", Error: "key " + strings.Repeat("é", 4096) + " remedy",
			Consumers: []*pb.SinkConsumer{{Name: name}, {Name: name}}, Deletions: new(uint64(1 << 63)),
		}
		if err := report.Check(); err != nil {
			t.Fatal(err)
		}
		if Record(r, report, noon) == nil {
			accepted[family]++
		}
	}
	data, err := proto.Marshal(r)
	if err != nil || len(data) > 3<<19 || fmt.Sprint(accepted) != "map[0:256 1:256 2:256 3:256]" {
		t.Errorf("%d bytes, with %v by family: %v", len(data), accepted, err)
	}
	if got := r.Sinks[0].Report.Error; !strings.HasPrefix(got, "key ") || !strings.HasSuffix(got, " remedy") {
		t.Errorf("the error became %q", got)
	}
}

func FuzzReportThatPassesItsCheckCanBeKeptAndShown(f *testing.F) {
	seed, _ := proto.Marshal(&pb.SinkReport{Name: "n", State: "failed", Error: "e", ErrorAgeMs: 5, Consumers: []*pb.SinkConsumer{{Name: "n"}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, report := &pb.SinksRecord{}, &pb.SinkReport{}
		if proto.Unmarshal(data, report) != nil || report.Check() != nil || report.Process == "" && report.Destination != "" {
			return
		}
		err := Record(r, report, noon)
		if _, unfit := proto.Marshal(r); err != nil || unfit != nil {
			t.Fatal(err, unfit)
		}
		if lines, _ := Describe(r, []*pb.Hold{{Name: report.Name}}, noon); len(lines[0].Error) > maxErrorBytes || lines[0].ErrorAt > noon {
			t.Fatalf("%+v", lines[0])
		}
	})
}

func TestUnknownFieldsOfAReportAreNotStored(t *testing.T) {
	junk := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 100<<10))
	report := &pb.SinkReport{Name: "s", Consumers: []*pb.SinkConsumer{{Name: "s"}}}
	report.ProtoReflect().SetUnknown(junk)
	report.Consumers[0].ProtoReflect().SetUnknown(junk)
	record := &pb.SinksRecord{}
	if err := Record(record, report, 1); err != nil || proto.Size(record) > 1<<10 {
		t.Errorf("the record takes %d bytes: %v", proto.Size(record), err)
	}
}

func TestNamesOfASinksPartitionsPassToOneCopyOfItsDestination(t *testing.T) {
	r := &pb.SinksRecord{}
	beside := func(name, destination, formerly string) []*pb.SinkSibling {
		return []*pb.SinkSibling{{Name: name, Destination: destination, Formerly: formerly}, {Name: "n.2", Destination: pb.NewDestination}}
	}
	for i, step := range []struct {
		why    string
		report *pb.SinkReport
		want   error
	}{
		{"the first runs", &pb.SinkReport{Name: "n.0", Destination: "a"}, nil},
		{"so does the second", &pb.SinkReport{Name: "n.1", Destination: "b"}, nil},
		{"the first finds a copy", &pb.SinkReport{Name: "n.0", Destination: "a1", Formerly: "a", Siblings: beside("n.1", "b1", "b")}, nil},
		{"the copy's second is too late", &pb.SinkReport{Name: "n.1", Destination: "b2", Formerly: "b", Siblings: beside("n.0", "a", "")}, pb.ErrSiblingDiffers},
		{"even beside a new id of its own", &pb.SinkReport{Name: "n.1", Destination: "b2", Formerly: "b", Siblings: beside("n.0", "a2", "a")}, pb.ErrSiblingDiffers},
		{"the second follows the first", &pb.SinkReport{Name: "n.1", Destination: "b1", Formerly: "b", Siblings: beside("n.0", "a1", "")}, nil},
		{"a name that has passed stays", &pb.SinkReport{Name: "n.0", Destination: "a1", Formerly: "a", Siblings: beside("n.1", "b", "")}, nil},
	} {
		step.report.Process, step.report.Sequence = "p", uint64(i)
		if err := Record(r, step.report, noon); !errors.Is(err, step.want) {
			t.Errorf("%s: got %v, want %v", step.why, err, step.want)
		}
	}
}

func TestControlRemembersADestinationsLatestOwnerAndDiscard(t *testing.T) {
	r := &pb.SinksRecord{}
	for i, step := range []struct {
		why    string
		report *pb.SinkReport
		want   error
	}{
		{"it runs", &pb.SinkReport{Process: "a", Destination: "x", Started: 10}, nil},
		{"a later copy discards, and is stopped", &pb.SinkReport{Process: "b", Destination: "x", Started: 20, Discarded: new(uint64(25)), State: pb.SinkStopped}, nil},
		{"a copy that owns nothing forgets neither", &pb.SinkReport{Process: "c"}, nil},
		{"the first is not shown again", &pb.SinkReport{Process: "a", Destination: "x", Started: 10}, pb.ErrSuperseded},
		{"a backup asks", &pb.SinkReport{Destination: "x", Discarded: new(uint64(0))}, pb.ErrDiscardsLost},
		{"the latest asks", &pb.SinkReport{Destination: "x", Discarded: new(uint64(25))}, nil},
		{"another partition tells of a later one", &pb.SinkReport{Destination: "x", Discarded: new(uint64(27))}, nil},
		{"which is remembered too", &pb.SinkReport{Destination: "x", Discarded: new(uint64(25))}, pb.ErrDiscardsLost},
		{"it announces a commit", &pb.SinkReport{Process: "b", Destination: "x", Started: 20, Length: new(uint64(8))}, nil},
		{"a copy that owns nothing does not forget that", &pb.SinkReport{Process: "c"}, nil},
		{"a shorter log asks", &pb.SinkReport{Destination: "x", Length: new(uint64(7))}, pb.ErrRecordsLost},
		{"a whole one asks", &pb.SinkReport{Destination: "x", Length: new(uint64(8))}, nil},
		{"the first still has its destination", &pb.SinkReport{Process: "a", Destination: "y", Formerly: "x", Started: 10}, nil},
		{"and goes on", &pb.SinkReport{Process: "a", Destination: "y", Started: 10}, nil},
		{"the other is now another", &pb.SinkReport{Process: "d", Destination: "x", Started: 30}, ErrNameTaken},
		{"and cannot do the same", &pb.SinkReport{Process: "d", Destination: "z", Formerly: "x", Started: 30}, ErrNameTaken},
	} {
		step.report.Name, step.report.Sequence = "n", uint64(i)
		if err := Record(r, step.report, noon); !errors.Is(err, step.want) {
			t.Errorf("%s: got %v, want %v", step.why, err, step.want)
		}
	}
}

func TestTheErrorOfASinkThatRunsAgainGoesWithTheHistory(t *testing.T) {
	t.Parallel()
	r, failed := &pb.SinksRecord{}, timestamp.TS(1<<60)
	report := func(state, text string, now timestamp.TS) string {
		if err := Record(r, &pb.SinkReport{Name: "crm", Destination: "here", Process: "p", Sequence: uint64(now), State: state, Error: text}, now); err != nil {
			t.Fatal(err)
		}
		ForgetOldError(r, "crm", now.Add(-time.Hour))
		return r.Sinks[0].Report.Error
	}
	report(pb.SinkFailed, "555 is no date", failed)
	if report(pb.SinkRunning, "", failed.Add(time.Minute)) == "" || report(pb.SinkStopped, "", failed.Add(2*time.Hour)) == "" {
		t.Error("the error has gone too soon")
	}
	if left := report(pb.SinkRunning, "", failed.Add(3*time.Hour)); left != "" {
		t.Errorf("control still has %q", left)
	}
}
