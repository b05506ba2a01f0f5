package subscriber

import (
	"context"
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const joinStart = timestamp.TS(1 << 40)

func shadowJoiner(bytes int) *joiner {
	j := New(Config{Join: JoinConfig{Bytes: bytes, Decisions: func(context.Context, func(*sequence.Batch)) {}, Metrics: NewJoinMetrics(nil)}}).joiner
	j.setMode(pb.DecisionLog_MODE_SHADOW)
	return j
}

func onePut(ts timestamp.TS) change.Block {
	return change.Block{}.Append(change.Change{TS: ts, Key: []byte("k")})
}

// Each of these calls would wait for ever if it needed the core's lock.
func TestNoStreamWaitsForTheJoinsWork(t *testing.T) {
	j := shadowJoiner(1 << 20)
	j.mu.Lock()
	j.arrived(onePut(joinStart))
	j.takeBatch(&sequence.Batch{Fence: joinStart, Complete: true})
	err := j.takeParts(1, &pb.PartsFrame{First: 1, Sizes: []uint32{0}})
	j.resolved(true)
	j.mu.Unlock()
	if step, difference := j.advance(&joinMeter{JoinMetrics: j.cfg.Metrics}); err != nil || difference != nil || step.Head != joinStart || j.inbox.bytes != 0 {
		t.Fatalf("the next step is %+v, and leaves %d bytes: %v, %v", step, j.inbox.bytes, err, difference)
	}
}

func TestTheJoinsInboxIsBoundedThoughNoStepComes(t *testing.T) {
	j := shadowJoiner(8 << 10)
	for i := range timestamp.TS(1000) {
		if j.arrived(onePut(joinStart + i)); j.inbox.bytes > 1<<10 {
			t.Fatalf("%d bytes wait", j.inbox.bytes)
		}
	}
}

// Otherwise a guard could let the join pass a two-phase commit that still lay in the inbox, which would then seem late.
func TestTheJoinHearsOfASpansChangesBeforeItHearsHowFarThatIsResolved(t *testing.T) {
	j := shadowJoiner(1 << 20)
	j.takeBatch(&sequence.Batch{Fence: joinStart, Complete: true})
	j.feed(j.inbox.drainInto)
	j.arrived(onePut(joinStart))
	if (&frontierOf{joiner: j}).Resolved(span.Span{}); j.core.Bytes() == 0 {
		t.Fatal("the core does not know the change")
	}
}
