package store

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestACaptureNodeIsAWitnessUntilAllThatItMayHaveDeliveredIsSettled(t *testing.T) {
	at := func(second int) timestamp.TS { return timestamp.At(time.Unix(int64(1000+second), 0)) }
	w, running := witnesses{}, []*pb.CaptureInfo{{Address: "a"}}
	for i, step := range []struct {
		mode          pb.DecisionLog_Mode
		captures      []*pb.CaptureInfo
		settled, mark int
		want          []string
	}{
		{pb.DecisionLog_MODE_SHADOW, running, 0, 1, nil},
		{pb.DecisionLog_MODE_ON, running, 0, 2, []string{"a"}},
		{pb.DecisionLog_MODE_ON, nil, 1, 3, []string{"a"}},
		{pb.DecisionLog_MODE_ON, nil, 1, 60, []string{"a"}},
		{pb.DecisionLog_MODE_ON, nil, 10, 61, nil},
	} {
		view := &uplink.View{
			DecisionLog: &pb.DecisionLog{Mode: step.mode}, Captures: step.captures, Timelines: timeline.Chain{}.Begin(1, 0).Raise(at(step.settled), at(step.mark)),
		}
		if got := w.update(view); !slices.Equal(got, step.want) {
			t.Errorf("in step %d the witnesses are %q, want %q", i, got, step.want)
		}
	}
}
