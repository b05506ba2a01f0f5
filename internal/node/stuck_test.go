package node

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

func TestOnlyOneLongPieceOfWorkInTimeSpentAwakeMakesANodeStuck(t *testing.T) {
	n := &Node{watchdog: watchdog{limit: DefaultStuckAfter, open: map[*work]struct{}{}}}
	awake := func(d time.Duration) (overdue string) {
		for range d / watchdogInterval {
			overdue = n.watchdog.tick(watchdogInterval)
		}
		return overdue
	}
	for range 3 { // A slow disk, which is never idle.
		end := n.WatchDisk()
		if overdue := awake(DefaultStuckAfter * 9 / 10); overdue != "" {
			t.Fatalf("slow work made it stuck on %s", overdue)
		}
		end()
	}
	end := n.Watch("the cause")
	if overdue := n.watchdog.tick(time.Hour); overdue != "" {
		t.Fatalf("a pause made it stuck on %s", overdue)
	}
	defer n.Watch("an effect")()
	if overdue := awake(2 * DefaultStuckAfter); overdue != "the cause" {
		t.Fatalf("it is stuck on %q", overdue)
	}
	end()
}

func TestAStuckNodeHangsUpAndRefusesAllButItsDiagnosticsUntilTheWorkEnds(t *testing.T) {
	n := start(t, Config{StuckAfter: time.Millisecond})
	cc := dial(t, n, nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	health, err := grpc_health_v1.NewHealthClient(cc).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
	if err == nil {
		_, err = health.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}
	end := n.WatchDisk()
	if _, err := health.Recv(); status.Code(err) != codes.Unavailable {
		t.Fatalf("a call in progress got %v", err)
	}
	if err := checkHealth(t.Context(), dial(t, n, nil)); status.Code(err) != codes.Unavailable {
		t.Errorf("a new call got %v", err)
	}
	if code, body := get(n, nil, "/healthz"); code != http.StatusServiceUnavailable || !strings.Contains(body, "for its disk") {
		t.Errorf("/healthz answers %d: %s", code, body)
	}
	if _, body := get(n, nil, "/metrics"); !strings.Contains(body, `rangefeed_node_ready{role="store"} 0`) {
		t.Errorf("/metrics answers: %s", body)
	}
	if code, _ := get(n, nil, "/debug/pprof/goroutine"); code != http.StatusOK {
		t.Errorf("the profiler answers %d", code)
	}
	for end(); n.Stuck() != nil; time.Sleep(time.Millisecond) {
		continue
	}
	if err := checkHealth(t.Context(), dial(t, n, nil)); err != nil {
		t.Errorf("afterwards, a call got %v", err)
	}
}

func TestAStopIsGivenUpOnlyIfItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			signalled, failed bool
			takes             time.Duration
			hung              bool
		}{
			"a node that serves":         {takes: time.Hour},
			"a slow stop":                {signalled: true, takes: DefaultStuckAfter},
			"a hang after a signal":      {signalled: true, takes: 3 * DefaultStuckAfter, hung: true},
			"a hang after another error": {failed: true, takes: 3 * DefaultStuckAfter, hung: true},
		} {
			n := &Node{watchdog: watchdog{limit: DefaultStuckAfter}, stopping: make(chan struct{})}
			ctx, signal := context.WithCancel(t.Context())
			if c.signalled {
				signal()
			}
			if c.failed {
				close(n.stopping)
			}
			stopped := make(chan struct{})
			time.AfterFunc(c.takes, func() { close(stopped) })
			if err := n.AwaitHungStop(ctx, stopped); (err != nil) != c.hung {
				t.Errorf("%s: %v", name, err)
			}
			signal()
		}
	})
}
