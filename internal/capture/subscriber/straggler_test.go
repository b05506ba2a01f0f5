package subscriber

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAStoreThatIsALittleLateEveryTimeIsNamedAndOneThatWasLateOnceIsNot(t *testing.T) {
	t.Parallel()
	all, now := stragglers{}, timestamp.At(time.Unix(1_800_000_000, 0))
	for sample := range 400 {
		steady, once := &stream{store: 7, watermark: now.Add(-60 * ms)}, &stream{store: 8, watermark: now}
		steady.steps[pb.Wait_WAIT_QUORUM] = 60 * ms
		leaders := []*stream{{store: 1, watermark: now}, {store: 2, watermark: now}, {store: 3, watermark: now}, once, steady}
		if sample == 390 {
			once.watermark, leaders[3], leaders[4] = now.Add(-time.Second), steady, once
		}
		all.observe(leaders)
	}
	if got := all.worst(); got.GetStore() != 7 || got.BehindMicros/1000 != 59 || got.Step != pb.Wait_WAIT_QUORUM {
		t.Errorf("the worst is %v", got)
	}
	if all.observe([]*stream{{store: 1, watermark: now}}); all.worst() != nil {
		t.Errorf("store %v leads nothing, and is still named", all.worst())
	}
}
