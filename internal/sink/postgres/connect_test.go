package postgres

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestOnlyALongRequestIsWaitedForLongerEachTime(t *testing.T) {
	const short, long = 100, 1 << 20
	var d Destination
	for round := range 3 {
		if !d.losesPatience(deadlockProbes, short, time.Minute) {
			t.Errorf("after %d connections were forgotten, a short request is waited for longer", round)
		}
		if want := deadlockProbes << round; d.losesPatience(want-1, long, time.Minute) || !d.losesPatience(want, long, time.Minute) {
			t.Errorf("try %d of a long request does not get %d probes", round+1, want)
		}
	}
}

func TestALongWriteShowsItsProgress(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	socket := &watchedConn{Conn: near}
	request := make([]byte, 1<<20)
	go func() {
		_, _ = socket.Write(request)
		_ = socket.Close()
	}()
	if _, err := io.CopyN(io.Discard, far, int64(len(request)/2)); err != nil {
		t.Fatal(err)
	}
	if socket.done.Load() == 0 {
		t.Error("half of a request has been carried, and the connection counts as silent")
	}
	if rest, err := io.ReadAll(far); err != nil || len(rest) != len(request)/2 {
		t.Errorf("%d bytes followed the first half: %v", len(rest), err)
	}
}
