package fault

import (
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestAnExitIsJudgedByWhenItHappenedAndNotByWhenItIsNoticed(t *testing.T) {
	t.Parallel()
	r, err := NewRig(cluster.Config{Binary: clustertest.Binary(t)})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	v, reports := r.victims[0], 0
	in := &injector{Rig: r, Plan: Plan{Exited: func(error) { reports++ }}}
	if err := v.Start(); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Kill(v.PID(), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	for v.Running() {
		time.Sleep(time.Millisecond)
	}
	v.mayExitUntil = time.Now()
	time.Sleep(3 * watchEvery)
	if in.noteCrash(v); reports != 0 {
		t.Error("an exit that was excused has been reported")
	}
	v.mayExitUntil = v.ExitedAt().Add(-3 * watchEvery)
	if in.noteCrash(v); reports != 1 {
		t.Error("an exit after its excuse has not been reported")
	}
}
