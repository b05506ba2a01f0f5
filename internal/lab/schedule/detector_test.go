//go:build linux && race

package main

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Without mendTimers, this crashes the detector of Go 1.26 every time. So it passes only under "make test-race".
func TestTheRaceDetectorSurvivesTimersThatFireTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var all sync.WaitGroup
		for range 32 {
			all.Go(func() {
				for range 2000 {
					if at := <-time.After(0); !at.Equal(began) {
						t.Errorf("a timer fired at %s", at)
					}
					all.Add(1)
					time.AfterFunc(0, all.Done)
				}
			})
		}
		all.Wait()
	})
}
