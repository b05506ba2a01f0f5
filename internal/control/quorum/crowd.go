package quorum

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// The peer port keeps so many connections that have yet to make a request, and so many that have.
// With TLS, only a node can make one. Each peer needs about ten.
const maxStrangers, maxCallers = 256, 128

// A porter bounds the connections of the peer port. Otherwise they could take every file
// descriptor, and a node that cannot open its files must end.
type porter struct {
	mu                 sync.Mutex
	strangers, callers crowd
}

// connState is an http.Server's hook of that name.
func (p *porter) connState(c net.Conn, state http.ConnState) {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn() // Whose Close does not wait for the other end.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch state {
	case http.StateNew:
		p.strangers.add(c, maxStrangers)
	case http.StateActive:
		if p.strangers.remove(c) {
			p.callers.add(c, maxCallers)
		}
	case http.StateClosed, http.StateHijacked:
		p.strangers.remove(c)
		p.callers.remove(c)
	case http.StateIdle:
	}
}

// resetAll ends every connection. An orderly close would wait behind a packet that cannot pass.
func (p *porter) resetAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range slices.Concat(p.strangers, p.callers) {
		if tcp, ok := v.Conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // It fails only if already closed.
		}
		v.Close()
	}
}

// A crowd is some connections, oldest first.
type crowd []visitor

type visitor struct {
	net.Conn
	host string
}

// add never turns a connection away, since it may be a peer's. Beyond the limit it closes
// the oldest of the host that has the most, so a flood from elsewhere displaces only itself.
func (cr *crowd) add(c net.Conn, limit int) {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	if *cr = append(*cr, visitor{c, host}); len(*cr) <= limit {
		return
	}
	held, most := map[string]int{}, 0
	for _, v := range *cr {
		held[v.host]++
		most = max(most, held[v.host])
	}
	oldest := (*cr)[slices.IndexFunc(*cr, func(v visitor) bool { return held[v.host] == most })]
	cr.remove(oldest.Conn)
	oldest.Close()
}

func (cr *crowd) remove(c net.Conn) (found bool) {
	before := len(*cr)
	*cr = slices.DeleteFunc(*cr, func(v visitor) bool { return v.Conn == c })
	return len(*cr) < before
}
