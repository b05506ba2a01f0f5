package sinks

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestStartsWithAnotherNumberOfPartitionsAreForgotten(t *testing.T) {
	const began = timestamp.TS(471534560870400001)
	var r pb.SinksRecord
	records := &pb.SinkRecords{Sinks: []*pb.SinkRecord{{Name: "billing", Definition: &pb.SinkDefinition{Settings: `partitions=2 prefix=""`}}}}
	running := &pb.SinkReport{Name: "billing.0", Process: "p", State: pb.SinkRunning, Destination: "d"}
	for _, report := range []*pb.SinkReport{
		running,
		{Name: "billing", Process: "p", State: pb.SinkStarting},
		{Name: "billing.1", Process: "p", State: pb.SinkFailed},
		{Name: "billing.2", Process: "p", State: pb.SinkFailed},
		{Name: "billing.3", Process: "p", State: pb.SinkFailed, Destination: "e"},
		{Name: "search", Process: "p", State: pb.SinkFailed},
	} {
		if err := Record(&r, report, began); err != nil {
			t.Fatal(err)
		}
	}
	if DropStrays(&r, records, running, began.Add(time.Second)); len(r.Sinks) != 6 {
		t.Errorf("a failure was forgotten before anybody could see it: %v", r.Sinks)
	}
	DropStrays(&r, records, running, began.Add(time.Minute))
	var left []string
	for _, e := range r.Sinks {
		left = append(left, e.Report.Name)
	}
	if want := []string{"billing.0", "billing.1", "billing.3", "search"}; !slices.Equal(left, want) {
		t.Errorf("status has %v, want %v", left, want)
	}
}
