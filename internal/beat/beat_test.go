package beat

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestBeatsFollowTheLoadAndKeepTheirPromises(t *testing.T) {
	const seconds = 20
	for _, c := range []struct{ stores, timestampsPerSecond, least, most int }{
		{9, 0, 4, 4}, {400, 0, 4, 4}, {400, 1, 4, 6},
		{9, 500, 55, 55}, {100, 500, 10, 10}, {400, 500, 5, 5}, {400, 4000, 10, 10},
		{9, 40_000, 200, 200}, {100, 16_000, 20, 20}, {400, 500_000, 20, 20}, {1000, 500_000, 8, 8},
	} {
		s := Schedule{Stores: c.stores}
		beats, taken, promised := 0, 0, RestGap
		for now := time.Duration(0); now <= seconds*time.Second; now += time.Millisecond {
			due := int(now.Milliseconds()) * c.timestampsPerSecond / 1000
			s.Demand(due - taken)
			if taken = due; now > promised {
				t.Fatalf("%+v: no beat by %s, though one was promised by %s", c, now, promised)
			}
			if now >= s.Due() {
				_, next := s.Beat(now)
				beats, promised = beats+1, now+next
			}
		}
		if beats /= seconds; beats < c.least || beats > c.most {
			t.Errorf("%+v: %d beats a second", c, beats)
		}
	}
}

func TestAStoreHurriesOneBeatAndEndsNoRest(t *testing.T) {
	for _, pace := range []pb.Pace{pb.Pace_PACE_LIGHT, pb.Pace_PACE_BUSY} {
		s := Schedule{Stores: 100}
		s.Hurry(pace)
		due := s.Due()
		if _, next := s.Beat(due); due != Gap(pace, 100) || next != RestGap || s.Due() != due+RestGap {
			t.Errorf("%s: beats are due at %s and %s, and %s was promised between them", pace, due, s.Due(), next)
		}
	}
}

func TestStampsAloneBringBusyBeatsButDoNotAddToTheirStarts(t *testing.T) {
	s := Schedule{Stores: 100}
	s.Demand(60)
	if s.Stamped(60); s.loaded() {
		t.Error("60 commits count as one for each of 100 stores")
	}
	s.Beat(0)
	s.Stamped(100)
	if pace, _ := s.Beat(s.Due()); pace != pb.Pace_PACE_BUSY {
		t.Errorf("after a stamp for each store, the pace is %s", pace)
	}
}

// runHub tells a story of a resting hub whose oracle needs a millisecond, and fails while deposed is set.
func runHub(t *testing.T, story func(t *testing.T, h *Hub, deposed *atomic.Bool)) {
	synctest.Test(t, func(t *testing.T) {
		var deposed atomic.Bool
		h := NewHub(Config{Stores: func() int { return 100 }, Take: func(context.Context) (*pb.TimestampsResponse, error) {
			if deposed.Load() {
				return nil, errors.New("deposed")
			}
			defer time.Sleep(time.Millisecond)
			return &pb.TimestampsResponse{Last: uint64(timestamp.At(time.Now()))}, nil
		}})
		go h.Run(t.Context())
		time.Sleep(RestGap + RestGap/2)
		story(t, h, &deposed)
	})
}

// await returns a beat's fence, and how long it took to come.
func await(ticket *Ticket) (timestamp.TS, time.Duration) {
	began := time.Now()
	<-ticket.Done
	return timestamp.TS(ticket.Beat.GetTimestamp().GetLast()), time.Since(began)
}

func TestAClientsTimestampBringsAllWaitingStoresOneFenceAtOnce(t *testing.T) {
	runHub(t, func(t *testing.T, h *Hub, _ *atomic.Bool) {
		a, b := h.Next(0), h.Next(0)
		h.Demand(1)
		first, took := await(a)
		if second, _ := await(b); first != second || took != time.Millisecond {
			t.Errorf("the stores got %s and %s, after %s", first, second, took)
		}
	})
}

func TestAStoreThatAsksTooLateForANeededBeatSoonGetsALaterOne(t *testing.T) {
	for _, late := range []time.Duration{time.Millisecond / 2, 3 * time.Millisecond} {
		runHub(t, func(t *testing.T, h *Hub, _ *atomic.Bool) {
			h.Demand(1)
			time.Sleep(late)
			asked := timestamp.At(time.Now())
			fence, took := await(h.Next(0))
			if fence <= asked || took > 2*minGap {
				t.Errorf("a store that asked at %s got %s, after %s", asked, fence, took)
			}
			fence, _ = await(h.Next(fence))
			if _, took := await(h.Next(fence)); took != RestGap {
				t.Errorf("two beats later, the gap is %s", took)
			}
		})
	}
}

func TestStoresHearAtTheNextBeatThatTheOracleIsDeposed(t *testing.T) {
	runHub(t, func(t *testing.T, h *Hub, deposed *atomic.Bool) {
		ticket := h.Next(0)
		deposed.Store(true)
		if await(ticket); ticket.Err == nil {
			t.Errorf("the store got %v", ticket.Beat)
		}
	})
}

func TestOnlyAStoreThatHasTheLatestBeatHurriesTheNext(t *testing.T) {
	runHub(t, func(t *testing.T, h *Hub, _ *atomic.Bool) {
		fence, _ := await(h.Next(0))
		h.Hurry(pb.Pace_PACE_BUSY, fence-1)
		fence, ignored := await(h.Next(fence))
		h.Hurry(pb.Pace_PACE_BUSY, fence)
		if _, heeded := await(h.Next(fence)); ignored != RestGap || heeded != Gap(pb.Pace_PACE_BUSY, 100) {
			t.Errorf("the next beat took %s for a store that was behind, and %s for one that was not", ignored, heeded)
		}
	})
}

func TestPatienceGrowsOnlyInALargeClusterAndOnlyToASecond(t *testing.T) {
	for stores, millis := range map[int]int{0: 150, 3: 150, 100: 150, 400: 600, 1000: 1000, 10_000: 1000} {
		if want := time.Duration(millis) * time.Millisecond; Patience(stores) != want || Allowance(stores) != want-Patience(3) {
			t.Errorf("%d stores have a patience of %s and an allowance of %s", stores, Patience(stores), Allowance(stores))
		}
	}
}
