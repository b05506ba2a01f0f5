package control_test

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestNoStoreJoinsANewTimelineWhileALeaseOfTheOldMayRun(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	f.restartControl(func() {})
	ctx, link := bounded(t), f.Link()
	must(link.Horizon(ctx))(t) // The timeline has begun.
	began := time.Now()
	must(link.Join(ctx, &pb.JoinRequest{Address: "127.0.0.1:1"}))(t)
	if waited := time.Since(began); waited < timeline.Lease {
		t.Errorf("the store joined after %s", waited)
	}
}
