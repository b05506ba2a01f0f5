package live

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestKeysAreCapturedOnlyAsFarAsEveryShardHasANodeThatIsUp(t *testing.T) {
	s := New()
	hear := func(address string, shard, shards uint32, checkpoint uint64, want timestamp.TS) {
		t.Helper()
		s.hearCaptureLocked(&Stream{}, &pb.CaptureState{Info: &pb.CaptureInfo{Address: address, Shard: shard, Shards: shards}, Checkpoint: checkpoint}, time.Now())
		if got := s.Captured(); got != want {
			t.Errorf("after %s, all keys are captured up to %d, want %d", address, got, want)
		}
	}
	hear("first half", 0, 2, 50, 0)
	hear("second half", 1, 2, 20, 20)
	hear("second half again", 1, 2, 30, 30)
	hear("all keys", 0, 1, 40, 40)
	if s.tickCapturesLocked(time.Now().Add(downAfter)); s.Captured() != 0 {
		t.Error("nodes that are silent still count")
	}
}
