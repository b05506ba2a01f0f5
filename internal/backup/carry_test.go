package backup

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAPromotionWithNoLossIsRefusedIfAnythingStaysBehind(t *testing.T) {
	standby := &pb.SurveyResponse{Restore: &pb.RestoreRecord{Parent: &pb.ArchiveOrigin{Ts: 20}}}
	demotion := func(acknowledged uint64) *pb.ArchiveOrigin {
		return &pb.ArchiveOrigin{Carried: &pb.ArchiveCarried{Horizon: 10}, Consumers: []*pb.Hold{{Name: "reader", Ts: acknowledged}}}
	}
	for want, err := range map[string]error{
		"an earlier release": checkCarried(&pb.ArchiveOrigin{}, standby),
		"upgrade its nodes":  checkStandby(&pb.ArchiveStandby{Reached: 30, Outdated: true}, 30, &pb.SurveyResponse{Origin: demotion(20)}),
		`consumer "reader"`:  checkCarried(demotion(19), standby),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		}
	}
	if err := checkCarried(demotion(20), standby); err != nil {
		t.Error(err)
	}
}

func TestASwitchoverWaitsForALoadFromBeforeTheStandbysBackup(t *testing.T) {
	for began, refused := range map[uint64]bool{0: false, 19: true, 20: false} {
		hold := &pb.Hold{Name: "load", Ts: 25, Expires: 99}
		for _, origin := range []*pb.ArchiveOrigin{
			{Ts: 30, Consumers: []*pb.Hold{{Name: "load", Ts: 25, Expires: 99, PartialThrough: 25, SnapshotBegan: began}}, Carried: &pb.ArchiveCarried{}},
			{Ts: 30, Consumers: []*pb.Hold{hold}, Carried: &pb.ArchiveCarried{Sinks: []*pb.SinkEntry{{Report: &pb.SinkReport{Name: "load", LoadBegan: &began}}}}},
		} {
			demote := checkStandby(&pb.ArchiveStandby{Backup: 20, Horizon: 20, Reached: 30}, 30, &pb.SurveyResponse{Origin: origin})
			promote := checkCarried(origin, &pb.SurveyResponse{Restore: &pb.RestoreRecord{Parent: &pb.ArchiveOrigin{Ts: 20}}})
			if (demote != nil) != refused || (promote != nil) != refused {
				t.Errorf("with a load from %d, a demotion gets %v, and a promotion %v", began, demote, promote)
			}
		}
	}
}

// waitsForEarlierSink reports whether a switchover waits for a sink of an earlier release, which reports only its state.
func waitsForEarlierSink(state string) bool {
	return checkStandby(&pb.ArchiveStandby{Backup: 20, Horizon: 20, Reached: 30}, 30, &pb.SurveyResponse{Origin: &pb.ArchiveOrigin{
		Ts: 30, Consumers: []*pb.Hold{{Name: "load", Ts: 25, Expires: 99}},
		Carried: &pb.ArchiveCarried{Sinks: []*pb.SinkEntry{{Report: &pb.SinkReport{Name: "load", State: state}}}},
	}}) != nil
}

func TestASwitchoverWaitsForAnyLoadOfAnEarlierReleasesSink(t *testing.T) {
	for state, want := range map[string]bool{pb.SinkLoading: true, pb.SinkRunning: false, pb.SinkFinished: false} {
		if got := waitsForEarlierSink(state); got != want {
			t.Errorf("the sink is %s, and the switchover waits: %t", state, got)
		}
	}
}

func TestASwitchoverWaitsForAnEarlierReleasesSinkThatStoppedAmidItsLoad(t *testing.T) {
	if knownbug.Expected(t, "A switchover does not wait for an old release's sink that has stopped amid its load", "the switchover goes ahead") {
		return
	}
	if !waitsForEarlierSink(pb.SinkStopped) {
		t.Error("the switchover goes ahead")
	}
}
