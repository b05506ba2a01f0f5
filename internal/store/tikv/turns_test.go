package tikv

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyManyBusyStreamsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts, began := newTurns(1), time.Now()
		// waits decodes a turn's worth on each stream while every place is taken, and counts the streams that then wait.
		waits := func(streams []turn) int {
			for range turnsPerCore {
				ts.places <- struct{}{}
			}
			done := make(chan struct{}, len(streams))
			for i := range streams {
				go func() {
					for range turnRequests {
						ts.take(&streams[i], began)
					}
					done <- struct{}{}
				}()
			}
			synctest.Wait()
			waiting := len(streams) - len(done)
			for range turnsPerCore {
				<-ts.places
			}
			synctest.Wait()
			return waiting
		}
		streams := make([]turn, 64)
		for range 3 {
			if n := waits(streams[:streamsPerCore]); n > 0 {
				t.Fatalf("of a few streams, %d wait", n)
			}
		}
		waits(streams)
		time.Sleep(busyPeriod)
		if n := waits(streams); n != len(streams) {
			t.Fatalf("in a flood, only %d wait", n)
		}
		time.Sleep(2 * busyPeriod)
		if n := waits(streams[:1]); n > 0 {
			t.Fatal("a stream waits after the flood")
		}
	})
}
