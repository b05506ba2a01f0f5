// Package firewall stands between a test's clients and servers. It can lose the connections that are open, and always passes new ones.
package firewall

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// A Firewall relays connections. The zero value is ready to use.
type Firewall struct {
	// A connection carries bytes only while this is what it was when that was made.
	epoch atomic.Int64
	mu    sync.Mutex
	open  []net.Conn
}

// Before returns an address that leads to target until the test ends.
func (f *Firewall) Before(t testing.TB, target string) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = listener.Close()
		f.Reset()
	})
	go f.serve(listener, target)
	return listener.Addr().String()
}

func (f *Firewall) serve(listener net.Listener, target string) {
	for {
		in, err := listener.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", target)
		if err != nil {
			_ = in.Close()
			continue
		}
		f.mu.Lock()
		f.open = append(f.open, in, out)
		f.mu.Unlock()
		epoch := f.epoch.Load()
		go f.carry(in, out, epoch)
		go f.carry(out, in, epoch)
	}
}

func (f *Firewall) carry(from, to net.Conn, epoch int64) {
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		if f.epoch.Load() != epoch {
			return
		}
		if _, failed := to.Write(buf[:n]); err != nil || failed != nil {
			_ = to.Close()
			return
		}
	}
}

// Forget leaves the present connections open, and carries nothing more on them.
// The kernel still acknowledges what is sent, so only a deadline or a ping can tell, and no option of TCP.
func (f *Firewall) Forget() { f.epoch.Add(1) }

// Reset closes the present connections.
func (f *Firewall) Reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, conn := range f.open {
		_ = conn.Close()
	}
	f.open = nil
}
