//go:build integration

package sinks

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestAStandbyTakesOverAnIcebergTable(t *testing.T) {
	t.Parallel()
	outside.UseS3Keys()
	l, lake := startLab(t), outside.StartIceberg(t)
	args := append(lake.Flags("freight"), "--table=loads", "--interval=100ms", "--standby")
	writeAndAwait := func(value string) {
		l.commit(t, "load/1", value)
		committed := l.now(t)
		eventually(t, func() error {
			if c, err := l.feed.Consumer(t.Context(), "loads"); err != nil || c.TS < committed {
				return cmp.Or(err, fmt.Errorf("the sink has yet to reach %s", committed))
			}
			if got := lake.ClickHouse(t, "freight", "loads", "SELECT value FROM t"); len(got) != 1 || got[0] != value {
				return fmt.Errorf("the table has %q, want %s", got, value)
			}
			return nil
		})
	}
	first := l.start(t, args...)
	first.says("copying")
	writeAndAwait("1")
	l.start(t, args...).says("standing by")
	must(t, first.Process.Kill())
	writeAndAwait("2")
}

func TestAStandbyTakesOverFromAPausedCopyAndAKilledOne(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	args, conn, written := []string{"postgres", "--url", url, "--table=loads", "--history", "--standby"}, connect(t, url), 0
	writeAndAwait := func(after string) {
		began := time.Now()
		written++
		l.commit(t, "load/1", fmt.Sprint(written))
		eventually(t, func() error {
			var changes int
			if err := conn.QueryRow(t.Context(), `SELECT count(*) FROM loads_changes`).Scan(&changes); err != nil || changes != written {
				return errors.Join(err, fmt.Errorf("the history has %d changes, want %d", changes, written))
			}
			return nil
		})
		t.Logf("after %s, a change took %s", after, time.Since(began))
	}
	metrics := outside.FreeAddress(t)
	first := l.start(t, append(args, "--metrics-listen", metrics)...)
	first.says("copying")
	second := l.start(t, args...)
	second.says("standing by")
	writeAndAwait("the start")
	eventually(t, func() error {
		writeAndAwait("another")
		if status := get(t, "http://"+l.ControlAddrs()[0]+"/v1/status"); !regexp.MustCompile(`"kind": ?"postgres"[^}]*"changes_per_second": ?[1-9]`).MatchString(status) {
			time.Sleep(500 * time.Millisecond)
			return errors.New("status has no rate: " + status)
		}
		return nil
	})
	if profile := get(t, "http://"+metrics+"/debug/pprof/goroutine?debug=1"); !strings.Contains(profile, "sink.StandBy") {
		t.Errorf("the profile is %.200q", profile)
	}

	must(t, first.Process.Signal(syscall.SIGSTOP))
	writeAndAwait("a pause")
	must(t, first.Process.Signal(syscall.SIGCONT))
	eventually(t, func() error {
		if strings.Count(first.output(), "standing by") < 2 {
			return errors.New("the first copy does not stand by again:\n" + first.output())
		}
		return nil
	})
	must(t, second.Process.Kill())
	writeAndAwait("a kill")
}
