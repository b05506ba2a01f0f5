package faultseam

import (
	"path/filepath"
	"testing"
	"time"
)

func TestNodeObeysItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults")
	t.Setenv(Env, path)
	if err := (Settings{ClockOffset: -2 * time.Hour, SyncDelay: 5 * time.Millisecond}).Save(path); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	DelaySync()
	if behind := began.Sub(WallClock()); behind < time.Hour || time.Since(began) < 5*time.Millisecond {
		t.Fatalf("the clock is %s behind, and a sync took %s", behind, time.Since(began))
	}
}
