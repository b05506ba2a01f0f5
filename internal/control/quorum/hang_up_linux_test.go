package quorum

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

func TestAConnectionToAPeerThatWasCutOffIsReplaced(t *testing.T) {
	t.Parallel()
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	peer := port.Addr().String()
	conn, err := net.Dial("tcp", peer)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	q := &Quorum{heard: map[string]hearing{}}
	q.seats.Store(&seats{others: []string{peer}})
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	wg.Go(func() { q.redialAfterCuts(ctx) })

	// endsAfter has hellos come so far apart, for a while.
	at := time.Now()
	endsAfter := func(gap, patience time.Duration) bool {
		for until := time.Now().Add(patience); time.Now().Before(until) && sleep.For(ctx, helloInterval); {
			at = at.Add(gap)
			q.mu.Lock()
			q.heard[peer] = hearing{at: at}
			q.mu.Unlock()
			_ = conn.SetReadDeadline(time.Now().Add(helloInterval)) // It fails only once the connection is closed.
			if _, err := conn.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
				return true
			}
		}
		return false
	}
	if endsAfter(time.Millisecond, time.Second) {
		t.Fatal("it was ended though the peer has answered all along")
	}
	if !endsAfter(5*time.Second, time.Minute) {
		t.Error("it is left to TCP, which may wait for as long again")
	}
}
