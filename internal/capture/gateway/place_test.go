package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

// A scene is a gateway in front of ranges that each have one key.
type scene struct {
	*testing.T
	g      *Gateway
	ranges map[string]*fakeRange
}

type fakeRange struct {
	answers                  chan struct{} // Requests run until it is closed.
	seemsLeaderless          atomic.Bool
	running, served, refused atomic.Int64
}

const roomFor = maxOpenBytes / minRequestBytes

// inScene also requires that every room is empty once all requests have ended.
func inScene(t *testing.T, play func(scene)) {
	synctest.Test(t, func(t *testing.T) {
		s, began := scene{t, newGateway(nil, nil), map[string]*fakeRange{}}, time.Now()
		for _, key := range []string{"dead", "other"} {
			s.ranges[key] = &fakeRange{answers: make(chan struct{})}
		}
		s.g.leaderless = func(key []byte) (time.Time, bool) { return began, s.ranges[string(key)].seemsLeaderless.Load() }
		play(s)
		s.pass(callTimeout)
		for room, size := range map[*semaphore.Weighted]int64{
			s.g.smallRoom: maxOpenBytes, s.g.largeRoom: maxOpenBytes, s.g.aheadRoom: maxOpenBytes, s.g.trialRoom: maxOpenBytes, s.g.strandedRoom: 2 * maxOpenBytes,
		} {
			if !room.TryAcquire(size) {
				t.Error("a request has kept its place")
			}
		}
		if len(s.g.stuck.overdue) > 0 {
			t.Error("a request still counts as overdue")
		}
	})
}

func (s scene) pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (s scene) send(count int, key string, bodyBytes int) {
	to, body := s.ranges[key], strings.Repeat("x", bodyBytes)
	handle := s.g.bounded(func(_ http.ResponseWriter, r *http.Request, p *place) error {
		if err := p.settle(r.Context(), []byte(key)); err != nil {
			return err
		}
		to.running.Add(1)
		defer to.running.Add(-1)
		select {
		case <-to.answers:
			return nil
		case <-r.Context().Done():
			return context.Cause(r.Context())
		}
	})
	for range count {
		go func() {
			if handle(httptest.NewRecorder(), httptest.NewRequestWithContext(s.Context(), http.MethodPost, "/v1/txn", strings.NewReader(body))) == nil {
				to.served.Add(1)
			} else {
				to.refused.Add(1)
			}
		}()
	}
	synctest.Wait()
}

// crowds are counts of requests by the size of their bodies. All but the first are more than can be read ahead.
var crowds = map[int]int{100: 2000, 100 << 10: 1500, 1 << 20: 200}

func TestRequestsForARangeThatDiesStandAside(t *testing.T) {
	for size, count := range crowds {
		inScene(t, func(s scene) {
			s.send(count, "dead", size)
			s.pass(time.Second)
			s.ranges["dead"].seemsLeaderless.Store(true)
			s.pass(failoverTime)
			s.send(count, "dead", size)
			close(s.ranges["other"].answers)
			s.send(10, "other", size)
			if served, running := s.ranges["other"].served.Load(), s.ranges["dead"].running.Load(); served != 10 || running > 2*roomFor {
				s.Errorf("with bodies of %d bytes, a sound range has served %d of 10, and %d run for the dead one", size, served, running)
			}
		})
	}
}

func TestAFailoverBesideADeadRangeRefusesNothing(t *testing.T) {
	for size, count := range crowds {
		inScene(t, func(s scene) {
			other := s.ranges["other"]
			s.ranges["dead"].seemsLeaderless.Store(true)
			s.send(2*roomFor, "dead", 100)
			other.seemsLeaderless.Store(true)
			s.send(count, "other", size)
			s.pass(3 * time.Second)
			other.seemsLeaderless.Store(false)
			close(other.answers)
			if s.pass(waitingRecheck); other.served.Load() != int64(count) {
				s.Errorf("of %d requests of %d bytes, %d were served and %d refused", count, size, other.served.Load(), other.refused.Load())
			}
		})
	}
}

func TestARangeThatOnlySeemsLeaderlessIsServed(t *testing.T) {
	inScene(t, func(s scene) {
		other := s.ranges["other"]
		other.seemsLeaderless.Store(true)
		s.pass(time.Minute)
		s.send(1000, "other", 100)
		close(other.answers)
		if s.pass(0); other.served.Load() != 1000 {
			s.Errorf("%d of 1000 were served", other.served.Load())
		}
	})
}

func TestRequestsForAKeyThatStaysLockedStandAside(t *testing.T) {
	for size, count := range crowds {
		inScene(t, func(s scene) {
			close(s.ranges["other"].answers)
			// The crowd outlasts its first requests.
			for range callTimeout/failoverTime + 1 {
				s.send(count, "dead", size)
				s.pass(runningRecheck + failoverTime)
				before := s.ranges["other"].served.Load()
				s.send(10, "other", size)
				if served, running := s.ranges["other"].served.Load()-before, s.ranges["dead"].running.Load(); served != 10 || running > 3*roomFor {
					s.Errorf("with bodies of %d bytes, 10 requests for another key have had %d answers, and %d run for the locked one", size, served, running)
				}
			}
		})
	}
}
