package sinks

import (
	"errors"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAStandbyWaitsOnlyForACopyWhoseReportsAreOnTime(t *testing.T) {
	const heard = timestamp.TS(471534560870400001)
	for _, c := range []struct {
		state      string
		intervalMs uint32
		silence    time.Duration
		want       error
	}{
		{pb.SinkRunning, 1000, time.Second, pb.ErrSinkAlive},
		{pb.SinkRunning, 1000, 2 * time.Second, nil},
		{pb.SinkLoading, 0, 5 * time.Second, pb.ErrSinkAlive},
		{pb.SinkLoading, 0, 6 * time.Second, nil},
		{pb.SinkStopped, 1000, 0, nil},
	} {
		var r pb.SinksRecord
		if err := Record(&r, &pb.SinkReport{Name: "billing", Process: "p", State: c.state, Destination: "d", ReportIntervalMs: c.intervalMs}, heard); err != nil {
			t.Fatal(err)
		}
		err := Record(&r, &pb.SinkReport{Name: "billing", State: pb.SinkStarting, Destination: pb.NewDestination, StandsBy: true}, heard.Add(c.silence))
		if !errors.Is(err, c.want) || r.Sinks[0].Report.State != c.state {
			t.Errorf("%+v: the answer is %v, and the record %v", c, err, &r)
		}
	}
}
