package conformance

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestRequestsForARangeWithoutAQuorumLeaveRoomForOthers(t *testing.T) {
	s := startSite(t, cluster.Config{Stores: 5, Captures: 1})
	s.killUntilNamed(2)
	s.answersBesideACrowdFor("a")
}

func TestRequestsForAKeyThatADeadRangeKeepsLockedLeaveRoomForOthers(t *testing.T) {
	s := startSite(t, cluster.Config{Stores: 5, Captures: 1})
	stop := s.setApartKeysBelowM()
	s.leaveOpen("a", "y")
	stop()
	s.answersBesideACrowdFor("y")
}

func (s site) answersBesideACrowdFor(stuck string) {
	s.call(s.capture, "GET /v1/kv?key=z").is(404)
	get := func(ctx context.Context, key string) error {
		resp, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.capture+"/v1/kv?key="+key, nil)))
		if err == nil {
			err = resp.Body.Close()
		}
		return err
	}
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, cancel := context.WithTimeout(s.Context(), 8*time.Second)
	defer cancel()
	for range 300 {
		callers.Go(func() { _ = get(ctx, stuck) }) // It can only fail.
	}
	for range 20 {
		if err := get(ctx, "z"); err != nil {
			s.Fatalf("a key of a sound range had no answer: %v", err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}
