package horizon

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func hour(n int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(n) * time.Hour) }

func TestTheHorizonIsTheLeastOfRetentionHoldsAndResolved(t *testing.T) {
	p, r := Policy{Retention: 4 * time.Hour, MaxHold: 72 * time.Hour}, &pb.HorizonRecord{}
	for _, step := range []struct {
		why                      string
		ack, now, resolved, want int
	}{
		{"a young cluster keeps everything", 0, 103, 103, 0},
		{"retention", 0, 105, 105, 101},
		{"an unresolved range", 0, 110, 102, 102},
		{"a node that has heard of no range yet", 0, 110, 0, 102},
		{"a hold", 104, 120, 120, 104},
		{"an older acknowledgement changes nothing", 103, 120, 120, 104},
		{"a hold at its last moment", 0, 176, 176, 104},
		{"a lapsed hold", 0, 177, 177, 173},
	} {
		if step.ack != 0 {
			if _, ok, err := Ack(r, "billing", hour(step.ack)); !ok || err != nil {
				t.Fatalf("%s: refused: %v", step.why, err)
			}
		}
		if p.Advance(r, Moment{Founded: hour(100), Resolved: hour(step.resolved), Now: hour(step.now)}); r.Horizon != uint64(hour(step.want)) {
			t.Fatalf("%s: the horizon is %v, want hour %d", step.why, timestamp.TS(r.Horizon).Sub(0), step.want)
		}
	}
}

func TestBoundsAreInclusive(t *testing.T) {
	p, r := Policy{MaxHold: time.Hour}, &pb.HorizonRecord{Horizon: 10}
	if _, ok, _ := Ack(r, "a", 9); ok {
		t.Error("a hold was placed just below the horizon")
	}
	if _, ok, _ := Ack(r, "a", 10); !ok {
		t.Error("a hold at the horizon was refused")
	}
	_, _, _ = Ack(r, "a", 20)
	if p.Permit(r, 20, 99) != nil || p.Permit(r, 21, 99) == nil {
		t.Error("the horizon must be allowed up to a hold, and no further")
	}
	if Raise(r, 31, 30) == nil || Raise(r, 30, 30) != nil || Raise(r, 5, 0) != nil || r.Horizon != 30 {
		t.Errorf("the horizon must rise to the resolved timestamp and no further, and is %d", r.Horizon)
	}
}

func TestHoldsAreBounded(t *testing.T) {
	r := &pb.HorizonRecord{}
	for i := range MaxHolds + 1 {
		if _, _, err := Ack(r, fmt.Sprint(i), 1); errors.Is(err, ErrTooManyHolds) != (i == MaxHolds) {
			t.Fatalf("hold %d: %v", i, err)
		}
	}
	Delete(r, "7")
	if _, ok, _ := Ack(r, "new", 1); !ok || len((Policy{}).List(r, "7")) != 0 {
		t.Error("deleting a hold made no room")
	}
}

func TestAConsumerStaysAtItsEarliestStartUntilItsFirstAck(t *testing.T) {
	r := &pb.HorizonRecord{Horizon: 10}
	start := func(r *pb.HorizonRecord, name string, ts timestamp.TS) (timestamp.TS, bool, error) {
		return Start(r, name, ts, &pb.Claim{Owner: pb.SinkOwner})
	}
	for i, step := range []struct {
		move     func(*pb.HorizonRecord, string, timestamp.TS) (timestamp.TS, bool, error)
		ts, want timestamp.TS // A want of 0 is a refusal.
	}{
		{start, 9, 0}, {start, 50, 50}, {start, 60, 50}, {start, 40, 40}, {start, 9, 0}, {Ack, 9, 0},
		{Ack, 30, 30}, {start, 20, 30}, {start, 70, 30}, {Ack, 20, 30}, {Ack, 35, 35},
	} {
		if at, ok, err := step.move(r, "billing", step.ts); at != step.want || ok != (step.want != 0) || err != nil {
			t.Fatalf("step %d: at %d, %v, %v; want %d", i, at, ok, err, step.want)
		}
	}
}
