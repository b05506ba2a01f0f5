package tikv

import (
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestInACrowdOnlyShedPrewritesAreRefusedUndecoded(t *testing.T) {
	putAt := func(start timestamp.TS) *kvrpcpb.PrewriteRequest {
		put := putOf(k, k)
		put.StartVersion = uint64(start)
		return put
	}
	s := newStore()
	s.limits.RefusalDelay = time.Hour
	stream := send(t, s.client(t), times(refusalsPerDelay, putAt(timestamp.ShedFrom)))

	keyless := putAt(timestamp.ShedFrom) // Once decoded, it would be aborted at once.
	keyless.PrimaryLock = nil
	rollback := &kvrpcpb.BatchRollbackRequest{StartVersion: keyless.StartVersion, Keys: [][]byte{k}}
	check(t, stream.Send(batchOf(wrap(keyless), wrap(putAt(timestamp.Max)), wrap(putOf(k, k)), wrap(rollback))))
	aborted := 0
	for answered := 0; answered < 3; {
		replies, err := stream.Recv()
		check(t, err)
		for _, r := range replies.Responses {
			if answered++; len(r.GetPrewrite().GetErrors()) > 0 {
				aborted++
			}
		}
	}
	if aborted != 1 || s.submitted.Load() != 1 || s.refused(shed) != refusalsPerDelay+1 {
		t.Fatalf("%d were aborted, %d reached a range, and %d were counted as shed", aborted, s.submitted.Load(), s.refused(shed))
	}
}

func TestACrowdThatIsRefusedUndecodedIsToldToBeginAgain(t *testing.T) {
	put := putOf(k, k)
	put.StartVersion = uint64(timestamp.ShedFrom)
	s := newStore()
	stream := send(t, s.client(t), times(refusalsPerDelay, put))
	check(t, stream.Send(times(refusalsPerDelay, put)))
	for answered := 0; answered < 2*refusalsPerDelay; {
		replies, err := stream.Recv()
		check(t, err)
		for _, r := range replies.Responses {
			if answered++; !strings.Contains(r.String(), replica.ErrShed.Error()) {
				t.Fatalf("a prewrite got %v", r)
			}
		}
	}
	check(t, stream.CloseSend())
	s.awaitNothingHeld(t)
}

func TestTheStartAndThePatienceAreFoundWithoutDecoding(t *testing.T) {
	put := putOf(k, k)
	put.StartVersion, put.Context = 1<<60, &kvrpcpb.Context{RegionId: 7, MaxExecutionDurationMs: 20_000}
	encoded, err := put.Marshal()
	check(t, err)
	start, _ := protowire.ConsumeVarint(lastValue(encoded, startField, protowire.VarintType))
	context, _ := protowire.ConsumeBytes(lastValue(encoded, contextField, protowire.BytesType))
	millis, _ := protowire.ConsumeVarint(lastValue(context, patienceField, protowire.VarintType))
	if start != 1<<60 || millis != 20_000 {
		t.Errorf("the start is %d, and the patience %d ms", start, millis)
	}
	if value := lastValue(encoded[:len(encoded)-1], startField, protowire.VarintType); value != nil {
		t.Errorf("a message that is cut short has the start %x", value)
	}
}
