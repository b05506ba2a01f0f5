package backup

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAPromotionWithNoLossIsRefusedIfAnythingStaysBehind(t *testing.T) {
	standby := func(carries bool) *pb.SurveyResponse {
		return &pb.SurveyResponse{Carries: carries, Restore: &pb.RestoreRecord{Parent: &pb.ArchiveOrigin{Ts: 20}}}
	}
	demotion := func(acknowledged uint64) *pb.ArchiveOrigin {
		return &pb.ArchiveOrigin{Carried: &pb.ArchiveCarried{Horizon: 10}, Consumers: []*pb.Hold{{Name: "reader", Ts: acknowledged}}}
	}
	for want, err := range map[string]error{
		"an earlier release": checkCarried(&pb.ArchiveOrigin{}, standby(true)),
		"upgrade finalize":   checkCarried(demotion(20), standby(false)),
		`consumer "reader"`:  checkCarried(demotion(19), standby(true)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		}
	}
	if err := checkCarried(demotion(20), standby(true)); err != nil {
		t.Error(err)
	}
}
