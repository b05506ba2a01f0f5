package control_test

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAHoldWithoutAnOwnerTurnsAwayOnlyANewSink(t *testing.T) {
	t.Parallel()
	ctx, link := t.Context(), controltest.Start(t, controltest.Options{}).Link()
	for _, c := range []struct {
		name, state, destination string
		reported, admitted       bool
	}{
		{name: "asks", state: pb.SinkStarting, destination: pb.NewDestination},
		{name: "fails", state: pb.SinkFailed},
		{name: "killed-in-its-first-start", state: pb.SinkStarting, destination: pb.NewDestination, reported: true, admitted: true},
		{name: "has-progress", state: pb.SinkStarting, destination: "d", admitted: true},
		{name: "gives-no-destination", state: pb.SinkRunning, admitted: true},
	} {
		if c.reported {
			check(t, link.ReportSink(ctx, &pb.SinkReport{Name: c.name, Process: "earlier", State: pb.SinkStarting}))
		}
		must(link.Ack(ctx, c.name, must(link.Timestamp(ctx))(t), nil))(t)
		err := link.ReportSink(ctx, &pb.SinkReport{Name: c.name, State: c.state, Destination: c.destination})
		if c.admitted != (err == nil) {
			t.Errorf("the report of %q gives %v", c.name, err)
		}
	}
}
