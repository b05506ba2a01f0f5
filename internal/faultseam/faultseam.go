// Package faultseam is the one place where a fault test reaches inside a node.
//
// Every other fault is done from outside the process. These two cannot be,
// without root: setting its wall clock, and slowing its disk.
//
// The seam is inert unless the environment variable named by Env gives a file.
// Then the node obeys the Settings in that file, within rereadEvery of a change.
// It must never be set in production.
package faultseam

import (
	"encoding/json"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Env names the environment variable that opens the seam.
const Env = "RANGEFEED_TEST_FAULT_FILE"

const rereadEvery = 50 * time.Millisecond

// Settings are the faults in force. The zero value is none.
type Settings struct {
	ClockOffset time.Duration // Added to the wall clock.
	SyncDelay   time.Duration // Added to each sync of the disk.
	ReadDelay   time.Duration // Added to each read of a store that misses the page cache.
}

// Save replaces the file at path in one step.
func (s Settings) Save(path string) error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// WallClock is time.Now for code that turns the time of day into a timestamp.
// Code that measures a duration has no use for it.
func WallClock() time.Time { return time.Now().Add(current().Load().ClockOffset).Round(0) }

// DelaySync is called where a node waits for its disk.
func DelaySync() { time.Sleep(current().Load().SyncDelay) }

var current = sync.OnceValue(func() *atomic.Pointer[Settings] {
	settings := new(atomic.Pointer[Settings])
	settings.Store(&Settings{})
	path := os.Getenv(Env)
	if path == "" {
		return settings
	}
	slog.Warn("this node obeys a fault test", "file", path)
	reread := func() {
		var s Settings
		if data, err := os.ReadFile(path); err == nil && json.Unmarshal(data, &s) == nil {
			settings.Store(&s)
		}
	}
	reread()
	go func() { // For the life of the process.
		for range time.Tick(rereadEvery) {
			reread()
		}
	}()
	return settings
})
