package control_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAHoldAtZeroLastsAsLongAsOneFromTheFounding(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	must(f.stores[0].Link.Ack(bounded(t), "billing", 0, nil))(t)
	s := f.Nodes[0].Status()
	if left := s.Consumers[0].Expires.Sub(s.Now); left < control.DefaultMaxHold-time.Hour {
		t.Errorf("the hold has %s left", left)
	}
}

// While the oracle's answer is on its way, the resolved timestamp can pass it. The stores' watermarks stand in for that delay.
func TestAHorizonAheadOfTheOracleStillRespectsTheRetention(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	ahead := f.Nodes[0].Status().Now.Add(time.Hour)
	f.await(func(s *client.ClusterStatus) error {
		for _, store := range f.stores {
			store.Link.Reporter().SetWatermark(&pb.Watermark{Ts: uint64(ahead)})
			store.Link.Reporter().SetStats(&pb.StoreStats{}) // The watermark goes with a report.
		}
		if s.Resolved < ahead {
			return errors.New("control has not heard the watermarks")
		}
		return nil
	})
	conflict(t, second(f.admin.GC(bounded(t), ahead)), "retention")
}
